"""A session is ended only for its own fault, and no session can keep the logs from being trimmed."""

import json
import os
import re
import signal
import time
import unittest

import hostile_client_test as raw
from harness import connect, http_get, stop, wait_until, weir
from stomp_socket import frame

SMALL_DISKS = ("--set", "retention_bytes=4MiB", "--set", "segment_bytes=64KiB", "--set", "watermark_interval=100ms")
BATCH = [{"n": 1, "$payload": "x" * 10_000}] * 5


class RetentionTest(raw.RawClient):
    def metric(self, name):
        """Returns the metric's highest value on any broker."""
        texts = [http_get(broker["http"], "/metrics")[1] for broker in self.brokers.values()]
        return max((float(value) for text in texts for value in re.findall(rf"^{re.escape(name)} (\S+)$", text, re.M)),
                   default=0)

    def status(self):
        result = weir("status", "--server", self.brokers["a1"]["client"])
        return result.stdout + result.stderr

    def stream_at(self, broker):
        report = json.loads(http_get(self.brokers[broker]["http"], "/status")[1])
        return next(log for log in report["logs"] if log["log"] == "stream-0")

    def trimmed_and_head(self):
        stream = self.stream_at("a1")
        return stream["trimmed"], stream["head"]

    def leave(self, name):
        subscriber = self.subscribe("a1", name, "n > 0")
        stop(subscriber.process)

    def publish_until_warned(self, name):
        """Keeps the room a little over half used. Returns how many events that took, which must all be acknowledged."""
        published = 0

        def is_warned():
            nonlocal published
            while self.metric("weir_retention_used_ratio") < 0.6:
                self.assertLess(published, 1000, "4 MiB of room has taken 10 MB")
                self.publish("a1", BATCH)
                published += len(BATCH)
                self.await_round()
            is_named = re.search(f"session {name} .* keeps stream-0 from being trimmed", self.status())
            return is_named and self.metric("weir_sessions_at_risk") == 1

        if not is_warned():  # The first call does the publishing, which is limited in bytes and not in time.
            wait_until(is_warned, f"a warning about {name}")
        return published

    def await_round(self):
        """Waits for a fence that is sent for the sake of retention, so that publishing keeps to the brokers' pace."""
        fences = self.metric("weir_fences_total")
        wait_until(lambda: self.metric("weir_fences_total") > fences, "another round")


class Room(RetentionTest):
    def start(self, *settings):
        self.up("--brokers", 2, "--sites", 1, "--streams", 1, *SMALL_DISKS, *settings)
        self.await_health()

    def delete(self, name):
        result = weir("session", "delete", name, "--server", self.brokers["a1"]["client"])
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_the_oldest_absent_session_is_named_and_deleting_it_frees_the_room(self):
        self.start()
        self.leave("oldest")
        self.publish_until_warned("oldest")
        self.leave("younger")
        self.publish("a1", BATCH)
        self.delete("oldest")
        wait_until(lambda: self.metric("weir_retention_used_ratio") < 0.5, "the room to be freed")
        self.assertEqual(len(self.resume("a1", "younger").events(len(BATCH))), len(BATCH))

    def test_history_that_a_new_backup_has_fetched_is_freed_oldest_first_too(self):
        self.up("--brokers", 3, "--sites", 1, "--streams", 1, *SMALL_DISKS)
        self.await_health()
        self.leave("oldest")
        for _ in range(16):
            self.publish("a1", BATCH)
            self.await_round()
        self.leave("younger")
        missed = 16 * len(BATCH)
        for _ in range(16):
            self.publish("a1", BATCH)
            self.await_round()
        backup = self.stream_at("a1")["partner"]
        self.kill(backup)
        self.brokers.pop(backup)
        wait_until(lambda: self.stream_at("a1")["in_sync"] and self.stream_at("a1")["partner"] in self.brokers,
                   "a new backup to fetch the history")
        missed += self.publish_until_warned("oldest")
        while self.metric("weir_retention_used_ratio") < 1:
            self.publish("a1", BATCH)
            missed += len(BATCH)
            self.await_round()
        segments = self.metric("weir_journal_segments")
        self.delete("oldest")
        # Only the first 16 batches may go, and they fill 12 segments. The ratio alone would fall with mere waiting.
        wait_until(lambda: self.metric("weir_journal_segments") <= segments - 11, "both holders to free the oldest events")
        for _ in range(30):
            self.await_round()
        self.assertLess(self.metric("weir_retention_used_ratio"), 1)
        self.assertEqual(len(self.resume("a1", "younger").events(missed)), missed)

    def test_publishes_are_refused_until_the_absent_session_is_back(self):
        self.start()
        self.leave("absent")
        saved = self.publish_until_warned("absent")
        lines = "".join(json.dumps(event) + "\n" for event in BATCH)
        while True:
            self.assertLess(saved, 1000, "4 MiB of room has taken 10 MB")
            answers = weir("pub", "--server", self.brokers["a1"]["client"], "--name", "feed", "--json", stdin=lines).stdout
            saved += answers.count('"ack"')
            if "disk_full" in answers:
                break
        for _ in range(30):
            self.await_round()
        self.assertEqual(len(self.resume("a1", "absent").events(saved)), saved)
        wait_until(lambda: not self.metric("weir_disk_nearly_full"), "the logs to be trimmed")
        self.await_health()  # The primary hears a moment later that its backup has room.
        self.publish("a1", BATCH)

    def test_deleting_the_absent_session_frees_a_full_cluster(self):
        self.start()
        self.leave("absent")
        self.publish_until_warned("absent")
        lines = "".join(json.dumps(event) + "\n" for event in BATCH)
        answers = (weir("pub", "--server", self.brokers["a1"]["client"], "--name", "feed", "--json", stdin=lines) for _ in range(200))
        self.assertTrue(any("disk_full" in answer.stdout for answer in answers))
        self.delete("absent")
        wait_until(lambda: self.metric("weir_retention_used_ratio") < 0.5, "the room to be freed")
        wait_until(lambda: not self.metric("weir_disk_nearly_full"), "the logs to be trimmed")
        self.await_health()
        self.publish("a1", BATCH)


class GatewaySessions(RetentionTest):
    def read_until(self, connection, wanted):
        received = b""
        while wanted not in received:
            more = connection.recv(4096)
            self.assertTrue(more, received)
            received += more

    def subscribe_by_stomp(self, via):
        connection = self.enterContext(connect(self.brokers[via]["stomp"]))
        connection.sendall(frame("CONNECT", {"accept-version": "1.2"}) +
                           frame("SUBSCRIBE", {"id": 1, "destination": "/topic/t", "receipt": "r"}))
        self.read_until(connection, b"RECEIPT")
        return connection

    def test_those_of_a_killed_broker_hold_no_events_once_it_has_started_again(self):
        self.up("--brokers", 3, "--sites", 1, "--streams", 1, *SMALL_DISKS, "--set", "temporary_session_limit=10h")
        self.await_health()
        survivor = self.subscribe_by_stomp("a2")
        self.subscribe_by_stomp("a3")
        self.kill("a3")
        survivor.sendall(frame("SEND", {"destination": "/topic/t"}, "while it is down"))
        self.read_until(survivor, b"while it is down")
        self.brokers["a3"]["pid"] = self.spawn(*self.brokers["a3"]["command"]).pid

        def is_trimmed(broker):
            logs = json.loads(http_get(self.brokers[broker]["http"], "/status")[1] or "{}").get("logs", [])
            return any(log["log"] == "stream-0" and log["trimmed"] >= log["head"] > 0 for log in logs)

        wait_until(lambda: is_trimmed("a1") or is_trimmed("a2"), "the stream to be trimmed")
        survivor.sendall(frame("SEND", {"destination": "/topic/t"}, "afterwards"))
        self.read_until(survivor, b"afterwards")

    def test_those_of_a_paused_broker_lose_nothing_though_it_is_as_silent_as_a_dead_one(self):
        self.up("--brokers", 3, "--sites", 1, "--streams", 1, *SMALL_DISKS)
        self.await_health()
        sender, reader = self.subscribe_by_stomp("a2"), self.subscribe_by_stomp("a3")
        os.kill(self.brokers["a3"]["pid"], signal.SIGSTOP)
        try:
            time.sleep(5)  # Its groups fail over, and their sessions are reviewed many times.
            sender.sendall(frame("SEND", {"destination": "/topic/t"}, "while it is paused"))
            self.read_until(sender, b"while it is paused")
        finally:
            os.kill(self.brokers["a3"]["pid"], signal.SIGCONT)
        self.read_until(reader, b"while it is paused")


class NeverConfirming(RetentionTest):
    def test_a_first_change_that_is_never_confirmed_does_not_hold_the_logs_back(self):
        self.up_and_greet("session_limit=5s")
        self.open(1, raw.SUBSCRIBER, b"reader")
        self.open(2, raw.SUBSCRIBER, b"newcomer")
        self.wire.sendall(raw.frame(raw.CHANGE, 1, 1, 0, 0, 0, b"n > 0"))
        self.next(raw.ANSWERED)
        self.publish("a1", [{"n": 1}])
        self.next(raw.CHECKPOINT)
        self.wire.sendall(raw.frame(raw.CHANGE, 2, 1, 0, 0, 0, b"m > 0"))
        wait_until(lambda: self.metric("weir_subscriptions") == 2, "the change to wait for its confirmation")
        self.publish("a1", [{"n": 2}])
        head = self.trimmed_and_head()[1]
        wait_until(lambda: self.trimmed_and_head()[0] >= head, "the stream to be trimmed")
        self.assertEqual(self.resume("a1", "newcomer").next()["code"], "session_expired")


if __name__ == "__main__":
    unittest.main()
