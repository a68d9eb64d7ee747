"""An etcd member whose history has forked from the others' comes back just when they need its vote."""

import contextlib
import http.client
import http.server
import shutil
import signal
import socket
import ssl
import threading
import unittest
from pathlib import Path

from etcd_harness import ALL, EtcdTest
from harness import PATIENCE, http_get, is_running, wait_until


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


class AllThree(EtcdTest):
    def test_they_set_their_data_aside_and_found_a_new_etcd(self):
        self.found()
        self.crash(*ALL)
        for name in ALL:
            self.back_up(name)
        for kept in ALL:
            self.start(*ALL)
            self.write(kept, kept)
            self.crash(*ALL)
            shutil.copytree(self.disk(kept), self.folder / "forks" / kept)
            for name in ALL:
                self.restore(name)
        for name in ALL:
            shutil.rmtree(self.disk(name))
            (self.folder / "forks" / name).rename(self.disk(name))
        self.written = {}
        self.start(*ALL)
        self.await_serving(*ALL)
        for name in ALL:
            self.assertTrue((self.disk(name) / "set-aside" / "wal").exists())


class WhileItRuns(EtcdTest):
    def status_of(self, name):
        return self.await_answer(name, "maintenance/status", "header")

    def fork_while_the_first_is_paused(self):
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

    def test_it_does_not_yet_withhold_its_vote(self):
        """This shows a known issue. Its vote elects a leader, whose entries it then does not take."""
        self.fork_while_the_first_is_paused()
        self.crash("etcd-3")
        wait_until(lambda: "leader" not in self.status_of("etcd-2"), "etcd-2 to have no leader")
        self.processes["etcd-1"].send_signal(signal.SIGCONT)
        wait_until(lambda: "leader" in self.status_of("etcd-2") or "have forked" in self.output("etcd-1"), "a vote or a verdict")
        with self.expected_to_fail("it has voted"):
            self.assertTrue("have forked" in self.output("etcd-1"), "it has voted")

    def test_it_rejoins_when_the_others_have_gone_back_without_it(self):
        self.fork_while_the_first_is_paused()
        self.processes["etcd-1"].send_signal(signal.SIGCONT)
        self.await_output("etcd-1", "etcd_rejoined")
        self.assert_is_back("etcd-1")


class WithPlayedMembers(EtcdTest):
    """The test answers at the peer ports of some members, with what `notices` has for them."""

    def peer(self, name):
        host, port = self.members[name]["client"].split(":")
        return host, int(port) + 1

    def status_at_peer_port(self, name):
        """None if nothing answers. That the port is open says less, since a launcher opens and closes it once to see that it is free."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            return http_get("%s:%d" % self.peer(name), "/members", self.etcd_tls)[0]

    def play(self, name, received):
        notices = self.notices

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = notices.get(name, "[]").encode()
                with contextlib.suppress(ConnectionError):
                    self.wfile.write(b"HTTP/1.1 503 Waiting\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

            def do_POST(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path == "/notice":
                    received.append(body.decode())
                self.do_GET()

        server = self.enterContext(http.server.ThreadingHTTPServer(self.peer(name), Handler))
        files, tls = self.folder / "plan" / "hosts" / self.peer(name)[0] / "tls", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(files / f"{name}.pem", files / f"{name}.key")
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)


class BesideAMemberThatWaits(WithPlayedMembers):
    """The test plays etcd-2, which agrees with etcd-1 but never starts, and etcd-3, whose log has forked from both."""

    def setUp(self):
        super().setUp()
        self.found()
        self.crash(*ALL)
        self.notices, self.sent_to_the_second = {"etcd-2": "waiting to compare logs\n"}, []
        self.play("etcd-2", self.sent_to_the_second)
        self.play("etcd-3", [])
        self.start("etcd-1")
        wait_until(lambda: self.status_at_peer_port("etcd-1") == 503, "its notice")
        commit, fingerprint, _ = http_get("%s:%d" % self.peer("etcd-1"), "/members", self.etcd_tls)[1].splitlines()[1].split(" ", 2)
        first, self.third = f"{commit} {fingerprint} etcd-1", f"{commit} {int(fingerprint) - 1} etcd-3"
        self.notices["etcd-3"] = f"waiting to compare logs\n{self.third}\nforked from {first}\n"
        wait_until(lambda: self.third in http_get("%s:%d" % self.peer("etcd-1"), "/members", self.etcd_tls)[1], "its verdict")
        self.notices["etcd-3"] = "[]"  # Its etcd runs.
        self.notices["etcd-2"] += f"{commit} {fingerprint} etcd-2\nagrees with {first}\nforked from {self.third}\n"

    def test_a_trial_goes_on_saying_that_the_third_has_forked(self):
        """Or the second would leave it to the third, and it would run with only that one beside it."""
        wait_until(lambda: self.sent_to_the_second, "a notice from the trial")
        self.assertIn(f"forked from {self.third}", self.sent_to_the_second[0])

    def test_a_trial_that_gets_no_majority_goes_back_to_comparing(self):
        trial = self.await_trial("etcd-1")
        wait_until(lambda: not is_running(trial), "the trial to be stopped")
        self.assertIsNone(self.processes["etcd-1"].poll())


class BesideATrialThatHasGoneOn(WithPlayedMembers):
    def test_it_is_shown_the_log_as_it_is_now(self):
        """The log that the trial began with may agree with one that has forked from it since."""
        self.found()
        self.crash(*ALL)
        self.notices, sent = {"etcd-3": "waiting with no data"}, []
        self.play("etcd-3", sent)
        self.start("etcd-1")
        self.await_trial("etcd-1")
        wait_until(lambda: self.status_at_peer_port("etcd-1") == 200, "the trial's etcd")
        self.processes["etcd-1"].send_signal(signal.SIGSTOP)
        self.start("etcd-2")
        self.write("etcd-2", "since", 100)
        self.crash("etcd-2")
        self.notices["etcd-3"] = "waiting to compare logs\n1 0 etcd-3\n"
        self.processes["etcd-1"].send_signal(signal.SIGCONT)
        wait_until(lambda: sent, "a notice")
        self.assertGreater(int(sent[0].splitlines()[1].split()[0]), 100)


class WithAnEtcdThatIsSlowToStart(EtcdTest):
    def test_two_members_serve_without_the_third(self):
        """Each is out of reach for longer than the ten seconds that a trial may go without progress."""
        self.found()
        self.crash(*ALL)
        slow = self.folder / "slow-etcd"  # Only a trial has that option.
        slow.write_text('#!/bin/sh\ncase "$*" in *--enable-grpc-gateway=false*) sleep 12;; esac\nexec etcd "$@"\n')
        slow.chmod(0o755)
        for name in ALL[1:]:
            command = self.members[name]["command"]
            command[command.index("--etcd=etcd")] = f"--etcd={slow}"
        self.start(*ALL[1:])
        self.await_serving(*ALL[1:])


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
                self.assertIn("compare logs", http_get("%s:%d" % peer("etcd-1"), "/members", self.etcd_tls)[1])


if __name__ == "__main__":
    unittest.main()
