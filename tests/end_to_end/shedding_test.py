"""A broker sheds the tenant that takes too much of its memory or time, and keeps out a session that brings brokers down."""

import os
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import WEIR, stop, wait_until, weir
from load_harness import LoadTest, members, next_status, subscribe_all


class Shedding(LoadTest):
    def status(self):
        return weir("status", "--server", self.server)

    def test_near_its_memory_limit_it_refuses_the_heaviest_tenant_and_beyond_it_unloads_it(self):
        self.up_secure(2, 1, "--set", "memory_limit=200MiB")
        self.await_health()
        heavy, light = (self.tenant("add", name, "--max-filter-work", 0, "--max-filter-bytes", 0) for name in ("heavy", "light"))
        small, large, other = self.listen(heavy, "small", "n > 0"), self.session(heavy, "large"), self.session(light, "s")

        def grow(subscriber, number):
            """A megabyte or so, at a pace that the readings can follow."""
            if number % 4 == 0:
                uptime = self.report("a1")["uptime_ms"]
                wait_until(lambda: self.report("a1")["uptime_ms"] > uptime + 150, "another reading")
            return subscriber.change("subscribe", number, f"s <> '{'x' * 400_000}' AND k = {number}")

        refusal = next(answer for number in range(1, 1000) if (answer := grow(large, number))["type"] != "ack")
        self.assert_over_quota(refusal, "short of memory")
        self.assertIn("refuses new filters and sessions from the tenant heavy", self.status().stdout)

        for number in range(1, 1000):
            self.assertEqual(grow(other, number)["type"], "ack")
            if self.notices("tenant_unloaded"):
                break
        # On a starved machine the subscriber may also have lost its connection for a moment before.
        while "short of memory" not in next_status(small, "disconnected")["reason"]:
            pass
        self.assertIn("weir_tenants_shed", self.https(self.brokers["a1"]["http"], "/metrics", f"Bearer {self.operator}")[1])

        stop(large.process)
        self.assertEqual(weir("session", "delete", "heavy/large", "--server", self.server).returncode, 0)
        events = [{"n": n} for n in range(1, 100)]
        self.publish("a1", events)
        self.assertEqual(small.events(len(events)), events)
        self.assertEqual({detail.split(":")[0] for detail in self.await_notices("tenant_unloaded")}, {"heavy"})
        self.await_health()

    def test_brokers_on_one_host_share_its_memory(self):
        self.up_secure(2)
        self.assertIn('brokers_on_host = "2"', (self.plan / "brokers" / "a1.toml").read_text())
        machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")
        self.assertTrue(0 < self.report("a1")["gauges"]["memory_limit_bytes"] < machine / 2)

    def test_a_tenant_whose_filters_only_look_selective_falls_behind_alone_and_loses_nothing(self):
        # A turn's limit is in estimated work, which under ThreadSanitizer takes longer than the usual timeout.
        is_slow = b"libtsan" in subprocess.check_output(["ldd", WEIR])
        self.up_secure(2, 1, *["--set", "heartbeat_timeout=10s"] * is_slow)
        sly = self.tenant("add", "sly")
        modest, dear = self.listen(sly, "modest", "n >= 0"), self.session(sly, "dear")
        self.assert_all_acknowledged(subscribe_all(dear, [f"n > -{n} AND s NOT LIKE '%a_%'" for n in range(1, 5001)]))
        honest = self.listen(self.tenant("add", "honest"), "s")
        events = [{"n": n, "s": "b" * 254 + "aa"} for n in range(1000)]
        self.publish("a1", events)
        self.assertEqual(honest.events(len(events)), events)
        self.assertEqual(set(self.await_notices("tenant_separated")), {"sly"})
        self.assertEqual(modest.events(len(events)), events)
        self.assertEqual(self.notices("tenant_unloaded") + self.notices("matching_budget_exceeded"), [])

    def test_a_tenant_whose_filters_take_too_long_for_one_event_is_unloaded_and_loses_nothing(self):
        is_slow = b"libtsan" in subprocess.check_output(["ldd", WEIR])
        self.up_secure(2, 1, "--set", "failback_delay=8s", *["--set", "heartbeat_timeout=10s"] * is_slow)
        sly = self.tenant("add", "sly", "--max-filter-work", "1000000000")
        modest, dear = self.listen(sly, "modest", "n >= 0"), self.session(sly, "dear")
        patterns = " OR ".join(f"s NOT LIKE '%b{'_' * n}a%'" for n in range(1, 41))
        self.assert_all_acknowledged(subscribe_all(dear, [f"n > -{n} AND ({patterns})" for n in range(1, 2001)]))
        honest = self.listen(self.tenant("add", "honest"), "s")
        events = [{"n": n, "s": "b" * 254 + "aa"} for n in range(1000)]
        # The finding lasts only for the tenant's pause, which may end before the honest session has its last event.
        finding = self.enterContext(ThreadPoolExecutor()).submit(
            wait_until, lambda: "disconnected the sessions of the tenant sly" in self.status().stdout, "a finding")
        self.publish("a1", events)
        self.assertEqual(honest.events(len(events)), events)
        self.assertEqual({detail.split(":")[0] for detail in self.await_notices("tenant_unloaded")}, {"sly"})
        finding.result()

        stop(dear.process)
        self.assertEqual(weir("session", "delete", "dear", "--server", self.server, "--credential", sly).returncode, 0)
        self.assertEqual(modest.events(len(events)), events)

    def test_long_strings_from_another_tenant_only_slow_the_tenant_that_searches_them(self):
        # Under ThreadSanitizer a turn can take a second, and a client that reconnects begins its event again.
        self.up_secure(2, 1, "--set", "heartbeat_timeout=10s")
        searcher = self.session(self.tenant("add", "searcher"), "s")
        selectors = [f"n > -{n} AND s LIKE '%a_{n % 100}z%'" for n in range(1, 2001)]
        self.assert_all_acknowledged(subscribe_all(searcher, selectors))
        bystander = self.listen(self.tenant("add", "bystander"), "s", "s LIKE '%b_b%'")
        # Each of these is estimated to take more than three turns. Its index passes over no filter for them.
        everything = "".join(f" {n}z" for n in range(100))
        events = [{"n": n, "s": "b" * 64_000 + everything + f"a-{n}z"} for n in range(6)]
        self.assertEqual([answer["type"] for answer in self.answers(self.tenant("add", "sender", "--rights", "publish"), events)],
                         ["ack"] * len(events))
        self.assertEqual(bystander.events(len(events)), events)
        for event in events:
            line = searcher.next()
            self.assertEqual(self.notices("tenant_unloaded"), [])
            self.assertEqual(line["attributes"], event)
            self.assertEqual(line["subscriptions"], [n for n in range(1, 2001) if n % 100 == event["n"]])
        # With so long a timeout, a broker that did all the searches in one turn would have passed so far.
        self.assertEqual(set(self.await_notices("output_overflowed")), {"searcher/s"})

    def test_one_tenants_long_replays_do_not_keep_another_tenant_from_catching_up(self):
        # Turns are measured in estimated work, which under ThreadSanitizer takes a hundred times as long.
        self.up_secure(2, 1, "--set", "matching_per_turn=2ms")
        greedy, honest = self.tenant("add", "greedy"), self.tenant("add", "honest")
        away = [self.listen(tenant, name, "last = TRUE") for tenant, name in ((greedy, "one"), (greedy, "two"), (honest, "s"))]
        for subscriber in away[:2]:
            selectors = [f"n > -{n} AND s NOT LIKE '%a_%'" for n in range(1, 151)]
            self.assert_all_acknowledged(subscribe_all(subscriber, selectors, first_id=2))
        for subscriber in away:
            stop(subscriber.process)
        wait_until(lambda: self.report("a1")["gauges"]["subscriptions"] == 0, "the filters to be unloaded")
        self.publish("a1", [{"n": n, "s": "b" * 250 + "aa"} for n in range(20_000)] + [{"last": True}])

        replaying = []
        for name in ("one", "two"):
            before = len(self.notices("catch_up_started"))
            replaying.append(self.session(greedy, name))
            wait_until(lambda: len(self.notices("catch_up_started")) > before, "a replay to start")
        self.assertEqual(self.session(honest, "s").events(1), [{"last": True}])
        lines = [line for subscriber in replaying for line in list(subscriber.lines.queue) if line["type"] != "status"]
        self.assertEqual(lines, [], "it had to wait for one of the other tenant's replays to end")


class Quarantine(LoadTest):
    def setUp(self):
        super().setUp()
        self.up_secure(3, 1, "--set", "quarantine=10s", "--set", "failback_delay=1s")
        self.acme = self.tenant("add", "acme")
        self.await_health()

    def crash(self, name):
        self.kill(name)
        self.launcher.start(name)

    def test_a_heavy_session_whose_loading_is_fatal_twice_is_kept_out_for_a_while(self):
        heavy = self.session(self.acme, "heavy")
        home = next_status(heavy, "connected")["broker"]
        # A tenant has only a share of a broker's time, so loading these takes over two seconds on any machine.
        self.assert_all_acknowledged(subscribe_all(heavy, [members(8000)] * 80))
        innocent = self.listen(self.tenant("add", "rival"), "innocent", via=home)
        self.await_health()
        while not heavy.lines.empty():  # A move before the first crash is not one of those that are counted.
            heavy.lines.get()
        crashes = [time.monotonic()]
        self.crash(home)
        while (line := next_status(heavy, "connected"))["type"] != "fatal":
            self.assertLess(len(crashes), 3, "it was handed on once too often")
            crashes.append(time.monotonic())
            self.crash(line["broker"])
        self.assert_over_quota(line, "quarantine")

        def is_refused_and_named():
            """Status hears of it from the broker that has refused it, unless the session has moved again since."""
            self.assert_over_quota(self.session(self.acme, "heavy").next(), "quarantine")
            return "acme/heavy is in quarantine" in weir("status", "--server", self.server).stdout

        wait_until(is_refused_and_named, "a finding")
        self.assertEqual(set(self.await_notices("session_quarantined")), {"acme/heavy"})
        self.publish("a1", [{"x": 7}])
        self.assertEqual(innocent.events(1), [{"x": 7}])

        def is_delivered_to():
            again = self.session(self.acme, "heavy")
            if next_status(again, "connected")["type"] == "fatal":
                return False
            self.assertGreater(time.monotonic() - crashes[1], 10, "it was let in early")
            line = again.next()
            return line["type"] == "event" and len(line["subscriptions"]) == 80

        wait_until(is_delivered_to, "the quarantine to end")

    def test_crashes_in_a_row_keep_no_ordinary_session_out(self):
        subscriber = self.session(self.acme, "ordinary")
        home = next_status(subscriber, "connected")["broker"]
        self.assert_all_acknowledged(subscribe_all(subscriber, [f"x = {n}" for n in range(5000)]))
        for _ in range(6):
            self.crash(home)
            home = next_status(subscriber, "connected")["broker"]
        self.await_health()
        self.publish("a1", [{"x": 7}])
        self.assertEqual(subscriber.events(1), [{"x": 7}])
        self.assertEqual(self.notices("session_quarantined"), [])


if __name__ == "__main__":
    unittest.main()
