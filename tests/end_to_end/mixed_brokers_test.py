"""Brokers of the releases and of this build refuse each other clearly, and no folder is the worse for it."""

import hashlib
import json
import shutil
import subprocess
from pathlib import Path

import harness
from harness import stop, wait_until, weir
from release_harness import FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, UpgradeTest, main


def contents_of(folder):
    """Spare files hold nothing, and every release makes and drops them as it likes."""
    return {file.name: hashlib.sha256(file.read_bytes()).hexdigest() for file in Path(folder).iterdir() if file.suffix != ".spare"}


class MixedBrokers(UpgradeTest):
    release = THIRD_RELEASE

    def start_as(self, program, name):
        process = self.spawn(program, *self.brokers[name]["command"][1:])
        self.brokers[name]["pid"] = process.pid
        return process

    def try_ours_beside_the_release(self, is_secure=False):
        with self.released():
            self.start(is_secure)
            self.store(is_secure)
        self.kill("a3")
        before = contents_of(self.brokers["a3"]["data"])
        ours = self.start_as(harness.WEIR, "a3")
        wait_until(lambda: "Upgrade all brokers at once" in self.logs(), "the refusal")
        self.assertRegex(self.logs(), r"peer_incompatible a1 speaks version . and a2 speaks version . of the peer protocol")
        return ours, before

    def go_back(self, is_secure):
        ours, before = self.try_ours_beside_the_release(is_secure)
        with self.released():
            self.send("feed-1", -1)  # The cluster goes on meanwhile.
            stop(ours)
            self.assertEqual(contents_of(self.brokers["a3"]["data"]), before)
            self.start_as(self.release, "a3")
            self.check(is_secure)

    def test_ours_leaves_its_folder_for_the_release_to_go_on_with(self):
        self.go_back(is_secure=False)

    def test_so_it_does_with_security(self):
        self.go_back(is_secure=True)

    def test_so_it_does_beside_the_second_release(self):
        self.release = SECOND_RELEASE
        self.go_back(is_secure=False)

    def test_so_it_does_beside_the_first_release(self):
        self.release = FIRST_RELEASE
        self.go_back(is_secure=False)

    def test_ours_joins_by_itself_once_the_others_are_upgraded(self):
        self.try_ours_beside_the_release()
        for name in "a1", "a2":
            self.kill(name)
        for name in "a1", "a2":
            self.start_as(harness.WEIR, name)
        self.check(is_secure=False)

    def test_one_of_the_release_that_was_left_out_is_named_until_it_is_upgraded(self):
        with self.released():
            self.start()
            self.store(is_secure=False)
        for name in self.brokers:
            self.kill(name)
        for name in "a1", "a2":
            self.start_as(harness.WEIR, name)
        labels = [Path(self.brokers[name]["data"]) / "label" for name in self.brokers]
        wait_until(lambda: not any("format 6" in label.read_text() for label in labels[:2]), "two folders to be upgraded")
        self.start_as(self.release, "a3")
        refusal = "a3 speaks version 4 of the peer protocol and this broker version 5"
        wait_until(lambda: any(refusal in problem for problem in self.problems()), "status to name it")
        wait_until(lambda: "speaks version 5 of the peer protocol and this broker version 4" in self.logs(), "it to say so too")
        self.kill("a3")
        self.start_as(harness.WEIR, "a3")
        self.check(is_secure=False)

    def test_an_upgrade_can_be_tried_on_a_copy_while_the_original_runs(self):
        copy = self.folder / "trial"
        with self.released():
            self.start()
            stop(self.process)
            for name, broker in self.brokers.items():
                shutil.copytree(broker["data"], copy / "cluster" / name)
            self.start()
            self.await_health()
        self.folder, self.port = copy, self.reserve_ports()
        self.start()
        self.await_health()

    def test_the_release_refuses_an_upgraded_folder(self):
        self.start()
        self.await_health()
        self.kill("a3")
        before = contents_of(self.brokers["a3"]["data"])
        result = subprocess.run([self.release, *self.brokers["a3"]["command"][1:]], capture_output=True, text=True, timeout=harness.PATIENCE)
        self.assert_refused(result, "and this build reads 4 to 6")
        self.assertEqual(contents_of(self.brokers["a3"]["data"]), before)

    def problems(self):
        result = weir("status", "--json", "--server", self.brokers["a1"]["client"])
        return json.loads(result.stdout).get("problems", [])


if __name__ == "__main__":
    main()
