"""What sequenced names are told after a restore, and when `--resume-after` cannot be honoured."""

import contextlib
import json
import shutil
import subprocess
import time

from harness import WEIR, stop, wait_until, weir
from release_harness import THIRD_RELEASE, UpgradeTest, main


class SequencedNames(UpgradeTest):
    release = THIRD_RELEASE

    def operate(self, *command, **options):
        return weir(*command, "--json", "--server", self.brokers["a1"]["client"], **options)

    def offer(self, name, number, *options):
        """Returns "ack", "duplicate", or the code of the refusal."""
        result = self.operate("pub", "--name", name, "--sequence", "n", *options, stdin=json.dumps({"n": number}) + "\n")
        last = json.loads(result.stdout.splitlines()[-1])
        self.assertEqual(result.returncode, 1 if "code" in last else 0)
        return last.get("code") or ("duplicate" if last.get("duplicate") else "ack")

    def restore_under_a_running_subscriber(self):
        cluster, backup = self.folder / "cluster", self.folder / "backup"
        self.start()
        self.assertEqual(self.offer("kept", 1), "ack")
        stop(self.process)
        subprocess.run(["cp", "-a", "--sparse=always", cluster, backup], check=True)
        self.start()
        running = self.subscribe("a1", "running", "n > 0")
        stop(self.process)
        cluster.rename(self.folder / "replaced")
        backup.rename(cluster)
        self.start()
        self.assertEqual(running.next().get("code"), "data_lost")
        wait_until(lambda: "names_lost" in self.operate("status").stdout, "the restore to be noticed")

    def restart(self):
        stop(self.process)
        self.start()

    def test_new_names_are_told_of_a_restore_only_until_that_is_cleared(self):
        self.restore_under_a_running_subscriber()
        self.assertEqual(self.offer("monday", 1), "data_lost")
        self.assertEqual(self.operate("session", "clear-names-lost").returncode, 0)
        self.assertEqual(self.offer("monday", 1), "ack")
        self.restart()
        self.assertEqual([self.offer("monday", 2), self.offer("tuesday", 1), self.offer("kept", 2)], ["ack", "ack", "data_lost"])

    def test_names_stay_cleared_though_a_restored_log_starts_late(self):
        self.up("--brokers", 6)
        stop(self.process)
        cluster = self.folder / "cluster"
        cluster.rename(self.folder / "original")
        shutil.copytree(self.folder / "original", cluster)
        for member in self.etcd:
            self.spawn(*member["command"])
        early, late = ("a1", "a2", "b1", "b2", "c1"), "c2"
        for name in early:
            self.spawn(*self.brokers[name]["command"])
        wait_until(lambda: "names_lost" in self.operate("status").stdout, "the restore to be noticed")
        clearing = self.spawn(WEIR, "session", "clear-names-lost", "--server", self.brokers["a1"]["client"])
        time.sleep(2)
        self.spawn(*self.brokers[late]["command"])
        self.assertEqual(clearing.wait(), 0)
        self.await_health()
        self.assertNotIn("names_lost", self.operate("status").stdout)

    def test_an_upgrade_tells_no_name_again_of_a_restore_under_the_last_release(self):
        with self.released():
            self.restore_under_a_running_subscriber()
            self.assertEqual(self.offer("told", 5, "--resume-after", 4), "ack")
            self.restart()
        for _ in range(2):
            self.restart()
            self.assertEqual([self.offer("told", 5), self.offer("kept", 2), self.offer("new", 1)], ["duplicate", "data_lost", "data_lost"])
        self.assertEqual(self.operate("session", "clear-names-lost").returncode, 0)
        self.assertEqual(self.offer("new", 1), "ack")

    def test_resume_after_is_refused_if_the_name_is_further_on_unless_it_is_a_repeat(self):
        self.start()
        self.assertEqual([self.offer("feed", 42, "--resume-after", 41) for _ in range(2)], ["ack", "duplicate"])
        for program in self.released, contextlib.nullcontext:
            with program():
                result = self.operate("pub", "--name", "feed", "--sequence", "n", "--resume-after", 0)
            self.assertEqual(result.returncode, 1)
            self.assertIn("cannot resume after 0, because it has already got to 42", result.stdout)


if __name__ == "__main__":
    main()
