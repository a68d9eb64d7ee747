"""An etcd member whose disk is empty, old or damaged gets back in unaided, and does not vote until it has.

Only the etcd members of a plan run here, each by the command that cluster.json gives for it.
"""

import base64
import fcntl
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import time
import unittest
from pathlib import Path

from harness import WeirTest, is_running, wait_until, weir

ALL = ["etcd-1", "etcd-2", "etcd-3"]


def encode(text):
    return base64.b64encode(text.encode()).decode()


class EtcdTest(WeirTest):
    secure = False
    hosts = ["127.8.0.{1..3}"]

    def setUp(self):
        super().setUp()
        (self.folder / "sites.toml").write_text(f'site = [{{name = "a", brokers = {json.dumps(self.hosts)}}}]')
        result = weir("plan", self.folder / "sites.toml", "--out", self.folder / "plan", "--base-port", self.port,
                      "--data", self.folder / "data", *([] if self.secure else ["--insecure"]))
        self.assertEqual(result.returncode, 0, result.stderr)
        self.adopt(self.folder / "plan" / "cluster.json")
        self.members = {member["name"]: member for member in self.etcd}
        self.processes, self.written = {}, {}

    # ---- Processes and disks ----

    def start(self, *names):
        for name in names:
            # Not a .log file, which the harness would search for the words that etcd uses when its data is damaged.
            with open(self.folder / f"{name}.txt", "a") as output:
                self.processes[name] = self.spawn(*self.members[name]["command"], stdout=output, stderr=output)
            self.addCleanup(self.processes[name].kill)

    def crash(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def await_trial(self, name):
        """Returns the process ID of the etcd that the launcher runs as its child."""
        pid = self.processes[name].pid
        children = Path(f"/proc/{pid}/task/{pid}/children")
        wait_until(children.read_text, f"the trial of {name}")
        return int(children.read_text().split()[0])

    def start_while_its_port_is_held(self, name):
        """As it is for a while by a predecessor that has been killed."""
        host, port = self.members[name]["client"].split(":")
        with socket.create_server((host, int(port))):
            self.start(name)
            time.sleep(3)

    def output(self, name):
        return (self.folder / f"{name}.txt").read_text(errors="replace")

    def await_output(self, name, words):
        wait_until(lambda: words in self.output(name), f"{name} to say '{words}'")

    def disk(self, name):
        return self.folder / "data" / name

    def back_up(self, name):
        shutil.copytree(self.disk(name), self.folder / "backups" / name)

    def restore(self, name):
        shutil.rmtree(self.disk(name))
        shutil.copytree(self.folder / "backups" / name, self.disk(name))

    # ---- etcd's API ----

    def ask(self, name, call, **request):
        """None if the member does not answer, or refuses."""
        host, port = self.members[name]["client"].split(":")
        if self.secure:
            files = self.folder / "plan" / "hosts" / host / "tls"
            context = ssl.create_default_context(cafile=files / "ca.pem")
            context.load_cert_chain(files / f"{name}.pem", files / f"{name}.key")
            connection = http.client.HTTPSConnection(host, port, timeout=2, context=context)
        else:
            connection = http.client.HTTPConnection(host, port, timeout=2)
        try:
            connection.request("POST", f"/v3/{call}", json.dumps(request))
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def write(self, via, prefix, count=20):
        for number in range(count):
            key, value = f"{prefix}-{number}", f"the value of {prefix}-{number}"
            wait_until(lambda: self.ask(via, "kv/put", key=encode(key), value=encode(value)), f"a write at {via}")
            self.written[encode(key)] = encode(value)

    def keys_at(self, name):
        reply = self.ask(name, "kv/range", key="AA==", range_end="AA==")
        return reply and {pair["key"]: pair["value"] for pair in reply.get("kvs", [])}

    def await_serving(self, *names):
        """The first answer that each gives must have all that was written, and nothing else."""
        for name in names:
            answers = [None]

            def has_answered():
                self.assertIsNone(self.processes[name].poll(), self.output(name)[-3000:])
                answers.append(self.keys_at(name))
                return answers[-1] is not None

            wait_until(has_answered, f"{name} to serve")
            self.assertEqual(answers[-1], self.written, name)

    def ids(self):
        return {member["name"]: member["ID"] for member in self.ask("etcd-1", "cluster/member/list")["members"]}

    def leader(self):
        status = self.ask("etcd-1", "maintenance/status")
        return next(name for name, number in self.ids().items() if number == status["leader"])

    def follower(self):
        leader = self.leader()
        return next(name for name in reversed(ALL) if name != leader)

    def found(self):
        self.start(*ALL)
        self.await_serving(*ALL)
        self.write("etcd-1", "first")

    def assert_is_back(self, name):
        """It is etcd itself by now, has every key, and makes a majority with one other member."""
        self.await_serving(name)
        self.assertEqual(Path(f"/proc/{self.processes[name].pid}/comm").read_text(), "etcd\n")
        other = next(member for member in ALL if member != name)
        self.crash(other)
        self.write(name, f"without-{other}", 1)
        self.start(other)
        self.await_serving(*ALL)


class LoneMember(EtcdTest):
    def setUp(self):
        super().setUp()
        self.found()

    def test_with_a_sound_disk_stays_the_member_that_it_was(self):
        ids = self.ids()
        for choose in (self.follower, self.leader):
            name = choose()
            self.crash(name)
            self.write(next(other for other in ALL if other != name), f"missed-{choose.__name__}")
            self.start(name)
            self.await_serving(*ALL)
        self.assertEqual(self.ids(), ids)
        self.assertFalse(list(self.folder.glob("data/*/set-aside")))

    def test_with_an_empty_disk(self):
        name = self.leader()
        self.crash(name)
        shutil.rmtree(self.disk(name))
        self.start(name)
        self.assert_is_back(name)

    def test_with_an_old_disk(self):
        name = self.follower()
        self.processes[name].send_signal(signal.SIGSTOP)
        self.back_up(name)
        self.processes[name].send_signal(signal.SIGCONT)
        self.write(name, "since")
        self.crash(name)
        self.restore(name)
        self.start(name)
        self.assert_is_back(name)

    def test_with_damaged_files(self):
        name = self.follower_with_values_in_its_database()
        for pattern, damage in (("snap/db", self.alter_a_value), ("snap/db", lambda file: os.truncate(file, 10_000)),
                                ("wal/*.wal", self.alter_a_log_entry)):
            self.write(name, "more")
            self.crash(name)
            damage(next((self.disk(name) / "member").glob(pattern)))
            self.start(name)
            self.await_serving(name)
        self.assertEqual(self.output(name).count("etcd_data_unfit"), 3)
        self.assert_is_back(name)

    def test_with_a_damaged_value_and_killed_and_then_paused_during_its_trial(self):
        name = self.follower_with_values_in_its_database()
        self.crash(name)
        self.alter_a_value(self.disk(name) / "member" / "snap" / "db")
        self.start(name)
        trial = self.await_trial(name)
        self.crash(name)
        wait_until(lambda: not is_running(trial), "the trial to end with its launcher")

        self.start(name)
        self.await_trial(name)
        time.sleep(0.5)
        self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(6)  # Longer than the launcher waits for a leader to compare with.
        self.processes[name].send_signal(signal.SIGCONT)
        self.await_serving(name)

    def test_waits_for_the_lock_and_the_ports_of_its_predecessor(self):
        name, ids = self.follower(), self.ids()
        self.crash(name)
        self.start_while_its_port_is_held(name)
        self.await_serving(name)

        self.crash(name)
        folder = os.open(self.disk(name), os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        self.start(name)
        time.sleep(1)
        os.close(folder)
        self.await_serving(name)
        self.assertEqual(self.ids(), ids)

    def follower_with_values_in_its_database(self):
        """A restart leaves them there, where no checksum covers them."""
        name = self.follower()
        self.crash(name)
        self.start(name)
        self.await_serving(name)
        return name

    def alter_a_value(self, file):
        contents = file.read_bytes()
        self.assertIn(b"value of first-3", contents)
        file.write_bytes(contents.replace(b"value of first-3", b"VALUE of first-3"))

    def alter_a_log_entry(self, file):
        with open(file, "r+b") as log:
            log.seek(log.read(1 << 20).index(b"value of more-3"))
            log.write(b"VALUE")

    def test_that_is_killed_at_each_step_of_rejoining(self):
        name = self.follower()
        self.crash(name)
        shutil.rmtree(self.disk(name))
        for step in ("has been removed", "has been added"):
            self.start(name)
            self.await_output(name, step)
            self.crash(name)
        self.start(name)
        while not (self.disk(name) / "member" / "wal").exists() and self.processes[name].poll() is None:
            time.sleep(0.001)
        self.crash(name)
        self.start(name)
        self.assert_is_back(name)

    def test_keeps_its_data_if_it_is_etcd_that_is_at_fault(self):
        name, ids = self.follower(), self.ids()
        self.crash(name)
        result = weir(*self.members[name]["command"][1:-1], "--etcd=false")
        self.assertIn("its data has been left alone", result.stderr)
        self.start(name)
        self.await_serving(name)
        self.assertEqual(self.ids(), ids)


class OnlyMember(EtcdTest):
    hosts = ["127.8.0.1", "127.8.0.1"]

    def test_waits_for_the_ports_of_its_predecessor(self):
        self.start_while_its_port_is_held("etcd-1")
        self.await_serving("etcd-1")


class SecureLoneMember(EtcdTest):
    secure = True

    def test_with_an_empty_disk(self):
        self.found()
        self.crash("etcd-2")
        shutil.rmtree(self.disk("etcd-2"))
        self.start("etcd-2")
        self.assert_is_back("etcd-2")


class WithoutAMajority(EtcdTest):
    def test_an_empty_member_does_not_elect_one_that_is_behind(self):
        self.found()
        self.crash("etcd-3")
        self.write("etcd-1", "missed")
        self.crash("etcd-1", "etcd-2")
        shutil.rmtree(self.disk("etcd-2"))
        self.start("etcd-2", "etcd-3")
        wait_until(lambda: self.output("etcd-2").count("waits with no data") > 1 or self.keys_at("etcd-3"), "a verdict")
        self.assertIsNone(self.keys_at("etcd-3"))
        self.start("etcd-1")
        self.await_serving(*ALL)

    def test_two_empty_members_found_nothing_beside_one_with_data_but_three_do(self):
        self.found()
        self.crash("etcd-2", "etcd-3")
        for name in ("etcd-2", "etcd-3"):
            shutil.rmtree(self.disk(name))
        self.start("etcd-2", "etcd-3")
        wait_until(lambda: self.output("etcd-2").count("waits with no data") > 1 or self.keys_at("etcd-2") == {}, "a verdict")
        self.assertFalse((self.disk("etcd-2") / "member").exists())

        self.crash("etcd-1")
        shutil.rmtree(self.disk("etcd-1"))
        self.written = {}
        self.start("etcd-1")
        self.await_serving(*ALL)

    def test_an_operator_may_go_on_from_the_only_member_with_data(self):
        self.found()
        self.crash("etcd-1")
        self.start("etcd-1")  # Forcing keeps only what the member's disk knows to be committed, and this sees to that.
        self.await_serving(*ALL)
        self.crash("etcd-1")
        forced = [*self.members["etcd-1"]["command"], "--force-new-cluster"]
        self.await_serving("etcd-2")
        self.assertIn("the other members are working", weir(*forced[1:]).stderr)

        self.crash("etcd-2", "etcd-3")
        for name in ("etcd-2", "etcd-3"):
            shutil.rmtree(self.disk(name))
        self.start("etcd-2", "etcd-3")
        self.processes["etcd-1"] = self.spawn(*forced)
        self.await_serving(*ALL)
        self.assert_is_back("etcd-2")

    def test_two_of_three_found_a_new_etcd_and_the_third_joins_later(self):
        self.start("etcd-3", "etcd-1")
        self.write("etcd-1", "first")
        self.start("etcd-2")
        self.assert_is_back("etcd-2")

    def go_back_without_the_first(self, writes_since):
        """The others return with old disks and go on from there. Then the first returns with what they have lost."""
        self.found()
        self.crash(*ALL)
        for name in ALL[1:]:
            self.back_up(name)
        kept = dict(self.written)
        self.start(*ALL)
        self.await_serving(*ALL)
        self.write("etcd-1", "lost")
        self.crash(*ALL)
        self.written = kept
        for name in ALL[1:]:
            self.restore(name)
        for _ in range(3):  # So that their term is beyond that of the first.
            self.crash(*ALL[1:])
            self.start(*ALL[1:])
            self.await_serving(*ALL[1:])
        self.write("etcd-2", "since", writes_since)
        self.start("etcd-1")
        self.assert_is_back("etcd-1")
        self.assertTrue((self.disk("etcd-1") / "set-aside" / "wal").exists())

    def test_a_member_with_a_longer_history_than_the_majoritys_rejoins(self):
        self.go_back_without_the_first(writes_since=1)

    def test_a_member_with_a_shorter_but_different_history_rejoins(self):
        self.go_back_without_the_first(writes_since=60)


if __name__ == "__main__":
    unittest.main()
