"""An etcd member whose history has forked from the others' comes back just when they need its vote."""

import signal
import socket
import unittest
from pathlib import Path

from etcd_harness import ALL, EtcdTest
from harness import PATIENCE, http_get, wait_until


class Fork(EtcdTest):
    def fork(self, restarts, writes_since, lost_writes=20):
        self.found()
        self.crash(*ALL)
        for name in ALL[1:]:
            self.back_up(name)
        kept = dict(self.written)
        self.start(*ALL)
        self.await_serving(*ALL)
        self.write("etcd-1", "lost", lost_writes)
        for _ in range(0 if lost_writes else 100):  # Entries of the log that change no key.
            wait_until(lambda: self.ask("etcd-1", "kv/deleterange", key="AQ=="), "a deletion of nothing")
        self.crash("etcd-1")
        self.start("etcd-1")  # So that its database has those writes, and not only its log.
        self.await_serving("etcd-1")
        self.crash(*ALL)
        self.written = kept
        for name in ALL[1:]:
            self.restore(name)
        for _ in range(restarts):
            self.crash(*ALL[1:])
            self.start(*ALL[1:])
            self.await_serving(*ALL[1:])
        self.write("etcd-2", "since", writes_since)

    def start_the_first_before(self, *others):
        self.crash(*others)
        self.start("etcd-1")
        is_etcd = lambda: Path(f"/proc/{self.processes['etcd-1'].pid}/comm").read_text() == "etcd\n"
        wait_until(lambda: "etcd_waiting" in self.output("etcd-1") or is_etcd(), "a verdict")
        self.assertFalse(is_etcd(), "it was shown to clients unchecked")
        self.start(*others)
        self.assert_is_back("etcd-1")
        self.assertTrue((self.disk("etcd-1") / "set-aside" / "wal").exists())


class BesideOneThatServes(Fork):
    def test_it_rejoins_if_the_others_have_reached_a_later_term(self):
        self.fork(restarts=3, writes_since=1)
        self.start_the_first_before("etcd-3")

    def test_it_rejoins_if_they_have_written_other_entries_in_the_same_term(self):
        self.fork(restarts=1, writes_since=60)
        self.start_the_first_before("etcd-3")

    def test_it_makes_no_majority_with_it(self):
        self.fork(restarts=3, writes_since=1, lost_writes=0)
        self.crash("etcd-3")
        wait_until(lambda: "leader" not in (self.ask("etcd-2", "maintenance/status") or {"leader": 0}), "etcd-2 to have no leader")
        self.start("etcd-1")

        def stays_apart():
            self.assertFalse(self.ask("etcd-2", "kv/deleterange", key="AQ=="), "a write was acknowledged on the strength of its vote")
            return "have forked" in self.output("etcd-1")

        wait_until(stays_apart, "a verdict")
        self.start("etcd-3")
        self.assert_is_back("etcd-1")


class StartingFirst(Fork):
    def test_it_rejoins_if_only_its_log_differs(self):
        self.fork(restarts=3, writes_since=0, lost_writes=0)
        self.start_the_first_before("etcd-2", "etcd-3")

    def test_it_rejoins_if_its_keys_differ(self):
        self.fork(restarts=3, writes_since=60)
        self.start_the_first_before("etcd-2", "etcd-3")

    def test_it_makes_no_majority_with_a_sound_member(self):
        """It would seem to acknowledge entries that it does not take, so the other would commit them alone."""
        self.fork(restarts=1, writes_since=1, lost_writes=0)
        self.assert_the_first_two_stay_apart()

    def test_it_makes_no_majority_with_a_sound_member_that_has_the_same_keys(self):
        """Here a comparison of their keys would not keep the other from serving."""
        self.fork(restarts=3, writes_since=0, lost_writes=0)
        self.assert_the_first_two_stay_apart()

    def assert_the_first_two_stay_apart(self):
        self.crash("etcd-2", "etcd-3")
        self.start("etcd-1")
        self.await_output("etcd-1", "etcd_waiting")
        self.start("etcd-2")
        is_etcd = lambda: Path(f"/proc/{self.processes['etcd-2'].pid}/comm").read_text() == "etcd\n"
        wait_until(lambda: "have forked" in self.output("etcd-2") or is_etcd(), "a verdict")
        self.assertFalse(is_etcd(), "it serves on the strength of the forked member's vote")


class WhileItRuns(EtcdTest):
    def status_of(self, name):
        replies = []
        wait_until(lambda: replies.append(self.ask(name, "maintenance/status")) or replies[-1], f"the status of {name}")
        return replies[-1]

    def test_it_rejoins_when_the_others_have_gone_back_without_it(self):
        self.found()
        self.crash(*ALL)
        for name in ALL[1:]:
            self.back_up(name)
        kept = dict(self.written)
        self.start(*ALL)
        self.await_serving(*ALL)
        self.write("etcd-1", "lost")
        ids, term = {name: self.status_of(name)["header"]["member_id"] for name in ALL}, int(self.status_of("etcd-1")["raftTerm"])
        self.processes["etcd-1"].send_signal(signal.SIGSTOP)  # Or it might be elected, and nothing would be lost.
        self.crash(*ALL[1:])
        self.written = kept
        for name in ALL[1:]:
            self.restore(name)
        self.start(*ALL[1:])
        self.await_serving(*ALL[1:])

        def is_in_a_later_term():  # For the same reason.
            self.ask("etcd-2", "maintenance/transfer-leadership", targetID=ids["etcd-3"])
            self.ask("etcd-3", "maintenance/transfer-leadership", targetID=ids["etcd-2"])
            return int(self.status_of("etcd-2")["raftTerm"]) > term + 2

        wait_until(is_in_a_later_term, "a later term")
        self.write("etcd-2", "since", 1)
        self.processes["etcd-1"].send_signal(signal.SIGCONT)
        self.await_output("etcd-1", "etcd_rejoined")
        self.assert_is_back("etcd-1")


class WhileItAsksTheOthers(EtcdTest):
    def test_it_shows_that_it_has_data_before_its_first_question(self):
        """Or two members without data could take it for absent, and found a new etcd."""
        self.found()
        self.crash(*ALL)
        peer = lambda name: (self.members[name]["client"].split(":")[0], int(self.members[name]["client"].split(":")[1]) + 1)
        with socket.create_server(peer("etcd-2")) as silent:
            silent.settimeout(PATIENCE)
            self.start("etcd-1")
            with silent.accept()[0]:
                self.assertIn("compare logs", http_get("%s:%d" % peer("etcd-1"), "/members")[1])


if __name__ == "__main__":
    unittest.main()
