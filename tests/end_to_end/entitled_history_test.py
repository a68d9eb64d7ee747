"""Replays and last values show a tenant what it is entitled to, and nothing else."""

import json
import os
import signal
import subprocess
import time
import unittest

from harness import WEIR, Subscriber, wait_until, weir
from secure_harness import SecureTest


class EntitledHistory(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(2, 1, "--set", "keep=1h")
        self.acme = self.tenant("add", "acme", "--entitlement", "venue = 'north'")
        self.south, self.north = self.quote("south", 1), self.quote("north", 1)

    def quote(self, venue, price):
        """Returns the event's ID."""
        result = weir("pub", "--server", self.server, "--name", "quotes", "--key", "venue", "--json",
                      stdin=json.dumps({"venue": venue, "price": price}) + "\n")
        return json.loads(result.stdout)["id"]

    def desk(self, *options, stdin=subprocess.DEVNULL):
        return Subscriber(self.spawn(WEIR, "sub", "--server", self.server, "--credential", self.acme, "--json", *options, "price > 0",
                                     stdin=stdin, stdout=subprocess.PIPE))

    def next_of(self, desk, *types):
        while (line := desk.next())["type"] not in (*types, "fatal", "ended"):
            pass
        return line

    def test_the_id_of_a_hidden_event_is_like_one_that_nobody_has(self):
        seen, hidden, unknown = (self.next_of(self.desk("--from", start), "event") for start in (self.north, self.south, "nobody:1"))
        self.assertEqual(seen["id"], self.north)
        self.assertEqual(unknown["code"], "data_lost")
        self.assertEqual(hidden, unknown)

    def test_many_widenings_do_not_open_the_past(self):
        start, _ = self.quote("north", 2), self.quote("south", 2)
        for bound in range(3, 23):
            self.tenant("set", "acme", "--entitlement", f"venue = 'north' OR price < {bound}")
        last, desk = self.quote("south", 3), self.desk("--from", start)
        self.assertEqual([self.next_of(desk, "event").get("id") for _ in range(2)], [start, last])
        self.assertEqual(self.next_of(self.desk("--from", self.south), "event").get("code"), "data_lost")

    def test_the_quota_of_changes_refuses_a_replay_whole(self):
        self.tenant("set", "acme", "--max-changes", "2")
        line = self.next_of(self.desk("--session", "desk", "--from", self.north, *["price > 0"] * 9), "ack")
        self.assertEqual((line["type"], line.get("code")), ("fatal", "quota_exceeded"))
        self.assertEqual(self.desk("--session", "desk", "--resume").next().get("code"), "no_such_session")

    def venues_of_next_snapshot(self, desk):
        venues = []
        while (line := desk.next())["type"] == "snapshot":
            venues.append(line["attributes"]["venue"])
        self.assertEqual(line, {"type": "snapshot_end", "id": 1})
        return sorted(venues)

    def test_a_subscription_with_leaves_gets_the_keys_that_a_widening_adds(self):
        desk = self.desk("--snapshot", "--leaves")
        self.next_of(desk, "snapshot_end")
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        self.assertEqual(self.venues_of_next_snapshot(desk), ["north", "south"])
        last = self.quote("south", 2)
        self.assertEqual(desk.next()["id"], last)

    def test_so_does_the_next_process_of_a_session_that_was_away(self):
        first = self.desk("--session", "desk", "--snapshot", "--leaves")
        self.next_of(first, "snapshot_end")
        first.process.kill()
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        second = Subscriber(self.spawn(WEIR, "sub", "--server", self.server, "--credential", self.acme, "--json", "--session", "desk",
                                       "--resume", stdout=subprocess.PIPE))
        self.assertEqual(self.venues_of_next_snapshot(second), ["north", "south"])

    def test_a_change_that_keeps_only_the_leaves_does_not_end_that(self):
        desk = self.desk("--stdin", "--snapshot", "--leaves", stdin=subprocess.PIPE)
        self.addCleanup(desk.process.stdin.close)
        self.next_of(desk, "snapshot_end")
        print(json.dumps({"op": "modify", "id": 1, "filter": "price = 1", "snapshot": False, "leaves": True}), file=desk.process.stdin, flush=True)
        self.assertEqual(desk.next()["type"], "ack")
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        self.assertEqual(self.venues_of_next_snapshot(desk), ["north", "south"])

    def test_nor_does_it_cancel_a_snapshot_that_is_owed(self):
        first = self.desk("--session", "desk", "--snapshot", "--leaves")
        self.next_of(first, "snapshot_end")
        first.process.kill()
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        output = self.folder / "output"
        with output.open("w") as file:
            self.spawn(WEIR, "sub", "--server", self.server, "--credential", self.acme, "--session", "desk", "--leaves", "price > 0", stdout=file)
        wait_until(lambda: "south" in output.read_text(), "the added key")

    def test_new_snapshots_do_not_count_as_the_tenants_changes(self):
        desk = self.desk("--snapshot", "--leaves", *["price > 0"] * 19)
        for _ in range(20):
            self.next_of(desk, "snapshot_end")
        self.tenant("set", "acme", "--max-changes", "1", "--entitlement", "venue IN ('north', 'south')")
        self.assertEqual([self.next_of(desk, "snapshot_end").get("code") for _ in range(20)], [None] * 20)

    def test_it_is_owed_until_it_has_been_confirmed(self):
        first = self.desk("--session", "desk", "--snapshot", "--leaves")
        self.next_of(first, "snapshot_end")
        first.process.kill()
        large = json.dumps({"venue": "south", "price": 1, "text": "x" * 500_000})  # No pipe holds it, so it cannot be confirmed unread.
        self.assertEqual(weir("pub", "--server", self.server, "--name", "quotes", "--json", stdin=large + "\n").returncode, 0)
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        resume = [WEIR, "sub", "--server", self.server, "--credential", self.acme, "--json", "--session", "desk", "--resume"]
        second = self.spawn(*resume, stdout=subprocess.PIPE)
        seen = ""
        while '"type": "snapshot"' not in seen:
            seen += second.stdout.read(1) or self.fail(seen)
        second.kill()
        third = Subscriber(self.spawn(*resume, stdout=subprocess.PIPE))
        self.assertEqual(self.venues_of_next_snapshot(third), ["north", "south"])


class WideningAndASlowReader(SecureTest):
    def test_a_new_snapshot_holds_up_no_change_and_comes_once_the_session_has_caught_up(self):
        def start(*command):
            process = self.spawn(WEIR, *command, "--server", self.server, "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self.addCleanup(process.stdin.close)
            return process

        def next_type():
            """Unlike a Subscriber, it reads no further ahead."""
            return next(line["type"] for line in map(json.loads, slow.stdout) if line["type"] != "status")

        def send(process, line):
            print(json.dumps(line), file=process.stdin, flush=True)

        def quote(venue, price):
            send(feed.process, {"venue": venue, "price": price, "text": "x" * 200_000})
            self.assertEqual(feed.next()["type"], "ack")

        events_behind = 400
        self.up_secure(2, 1, "--set", "client_backlog_bytes=2MiB")
        session = ["sub", "--credential", self.tenant("add", "acme", "--entitlement", "venue = 'north'"), "--session", "desk", "--stdin"]
        feed = Subscriber(start("pub", "--name", "quotes", "--key", "venue"))
        desk = Subscriber(start(*session, "--snapshot", "--leaves", "price = 1"))
        while desk.next()["type"] != "snapshot_end":
            pass
        self.assertEqual(desk.change("subscribe", 2, "price = 2")["type"], "ack")
        desk.process.kill()
        quote("south", 1)
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        for _ in range(events_behind):
            quote("north", 2)

        slow = start(*session)
        self.addCleanup(slow.stdout.close)
        self.assertEqual(next_type(), "event")
        send(slow, {"op": "unsubscribe", "id": 2})
        types = []
        while "ack" not in types:
            self.assertLess(len(types), 4 * events_behind)
            quote("north", 2)
            time.sleep(0.02)  # A stream keeps replaced values for two seconds.
            types.append(next_type())
        while "snapshot_end" not in types:
            types.append(next_type())
        self.assertEqual(types.count("snapshot"), 1)


class WideningAndAnOutage(SecureTest):
    def test_a_new_snapshot_that_waits_for_a_site_does_not_hold_up_a_close(self):
        def desk(*options):
            return Subscriber(self.spawn(WEIR, "sub", "--server", self.brokers["a1"]["client"], "--credential", acme, "--json", "--session", "desk",
                                         *options, stdout=subprocess.PIPE))

        self.up_secure(4, 2, "--set", "copies=one-site")
        acme = self.tenant("add", "acme", "--entitlement", "n < 100")
        first = desk("--snapshot", "--leaves", "n > 0")
        self.assertEqual([first.next()["type"] for _ in range(2)], ["ack", "snapshot_end"])
        first.process.kill()
        self.tenant("set", "acme", "--entitlement", "n < 200")
        self.publish("a1", [{"n": 0}])
        self.await_health()
        for name in "b1", "b2":  # Otherwise their streams could move to the other site between the two kills.
            os.kill(self.brokers[name]["pid"], signal.SIGSTOP)
        for name in "b1", "b2":
            self.kill(name)
        second = desk("--resume")
        self.publish("a1", [{"n": 1}])
        self.assertEqual(second.events(1), [{"n": 1}])
        second.process.terminate()
        self.assertEqual(second.process.wait(), 0)


if __name__ == "__main__":
    unittest.main()
