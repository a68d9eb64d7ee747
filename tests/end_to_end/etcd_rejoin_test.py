"""An etcd member whose disk is empty, old or damaged gets back in unaided, and does not vote until it has."""

import fcntl
import os
import shutil
import signal
import time
import unittest

from etcd_harness import ALL, EtcdTest
from harness import is_running, wait_until, weir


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
        name = self.follower()
        for pattern, damage in (("snap/db", self.alter_a_value), ("snap/db", lambda file: os.truncate(file, 10_000)),
                                ("wal/*.wal", self.alter_a_log_entry)):
            self.write(name, "more")
            self.crash_with_its_database_saved(name)
            set_aside = self.output(name).count("etcd_data_unfit")
            damage(next((self.disk(name) / "member").glob(pattern)))
            self.start(name)
            self.await_serving(name)
            self.assertEqual(self.output(name).count("etcd_data_unfit"), set_aside + 1, self.output(name)[-3000:])
        self.assert_is_back(name)

    def test_with_a_damaged_value_and_killed_and_then_paused_during_its_trial(self):
        name = self.follower()
        self.crash_with_its_database_saved(name)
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

    def crash_with_its_database_saved(self, name):
        """etcd saves its database, where no checksum covers the values, only now and then, or when asked for a hash."""
        self.await_serving(name)
        wait_until(lambda: self.ask(name, "maintenance/hash"), f"{name} to save its database")
        self.crash(name)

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


class LoneMemberWithoutCertificates(LoneMember):
    """A cluster that 0.1.0 planned without security runs its etcd so until it is planned again."""

    def found(self):
        for file in self.folder.glob("plan/hosts/*/etcd/*.toml"):
            file.write_text(file.read_text().partition("[security]")[0])
        self.etcd_tls = None
        super().found()


class OnlyMember(EtcdTest):
    hosts = ["127.8.0.1", "127.8.0.1"]

    def test_keeps_an_election_timeout_that_is_given_as_two_words(self):
        file = next(self.folder.glob("plan/hosts/*/etcd/*.toml"))
        text = file.read_text().replace('interval=50"', 'interval=500"')
        file.write_text(text.replace('timeout=400"', 'timeout", "2500"'))
        self.start("etcd-1")
        self.await_serving("etcd-1")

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


if __name__ == "__main__":
    unittest.main()
