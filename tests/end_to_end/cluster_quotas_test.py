"""A tenant's quotas hold across all brokers together."""

import json
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE, stop, wait_until, weir
from secure_harness import SecureTest


class ClusterWideQuotas(SecureTest):
    """Two tiers of relays in each of two sites, so that usage has the longest way to go."""

    def setUp(self):
        super().setUp()
        self.up_secure(6, 2, "--set", "relay_fanout=2")

    def used(self, via, resource):
        listed = json.loads(weir("tenant", "list", "--json", "--server", self.brokers[via]["client"]).stdout)
        return next(tenant for tenant in listed["tenants"] if tenant["name"] == "acme")["used"][resource]

    def await_use(self, resource, amount):
        for name in self.brokers:
            wait_until(lambda: self.used(name, resource) == amount, f"{name} to know of {amount} {resource}")

    def test_subscriptions_and_sessions(self):
        acme = self.tenant("add", "acme", "--max-subscriptions", 2, "--max-sessions", 3)
        first, _ = self.listen(acme, "first", via="a2"), self.listen(acme, "second", via="b2")
        self.await_use("subscriptions", 2)
        third = self.session(acme, "third", via="b3")
        self.assertEqual(third.change("subscribe", 1, "TRUE")["message"], "acme may have at most 2 subscriptions")
        self.await_use("sessions", 3)
        self.assert_fatal(self.session(acme, "fourth", via="a3"), "quota_exceeded")
        stop(first.process)
        self.assertEqual(self.session(acme, "first", via="a3").change("unsubscribe", 1)["type"], "ack")
        self.await_use("subscriptions", 1)
        self.assertEqual(third.change("subscribe", 1, "TRUE")["type"], "ack")
        self.assertEqual(weir("session", "delete", "acme/second", "--server", self.server).returncode, 0)
        self.await_use("sessions", 2)
        self.listen(acme, "fourth", via="a3")

    def test_they_still_hold_once_the_broker_that_adds_them_up_has_died(self):
        acme = self.tenant("add", "acme", "--max-subscriptions", 2)
        self.listen(acme, "first", via="a1"), self.listen(acme, "second", via="b2")
        self.await_use("subscriptions", 2)
        self.await_health()
        self.kill("a1")
        del self.brokers["a1"]
        third = self.session(acme, "third", via="b3")
        self.await_use("sessions", 3)
        self.await_use("subscriptions", 2)
        self.assertEqual(third.change("subscribe", 1, "TRUE").get("code"), "quota_exceeded")

    def test_publishers_names(self):
        acme = self.tenant("add", "acme", "--rights", "publish", "--max-publishers", 2)
        for name, via in (("one", "a2"), ("two", "b2")):
            self.assertEqual(self.answers(acme, [{"n": 1}], name, via)[0]["type"], "ack")
        self.await_use("publishers", 2)
        for via in self.brokers:
            self.assertEqual(self.answers(acme, [{"n": 1}], "three", via)[0]["code"], "quota_exceeded")
            self.assertEqual(self.answers(acme, [{"n": 1}], "one", via)[0]["type"], "ack")

    def test_a_connection_waits_for_one_elsewhere_to_go(self):
        acme = self.tenant("add", "acme", "--max-connections", 1)
        first = self.listen(acme, "first", via="a2")
        self.await_use("connections", 1)
        second = self.session(acme, "second", via="b2")
        self.assertEqual(second.lines.get(timeout=PATIENCE)["state"], "disconnected")
        log = self.plan / "logs" / "b2.log"  # Another thread writes it, perhaps after the client has been told.
        wait_until(lambda: "acme may have at most 1 connections" in log.read_text(), "the refusal to be logged")
        stop(first.process)
        self.assertEqual(second.change("subscribe", 1, "TRUE")["type"], "ack")

    def test_publishers_at_every_broker_share_one_rate(self):
        acme = self.tenant("add", "acme", "--rights", "publish", "--max-events", 1000)
        events, began = [{"pad": "x" * 1000}] * 3000, time.monotonic()
        with ThreadPoolExecutor() as pool:
            answers = list(pool.map(lambda name: self.answers(acme, events, name=name, via=name), self.brokers))
        self.assertEqual([answer["type"] for answer in sum(answers, [])], ["ack"] * len(events) * len(self.brokers))
        # Each broker may allow a second's worth before it hears of the others. Counting apart, they would take two or three.
        self.assertGreater(time.monotonic() - began, 1.5 * len(self.brokers))

    def test_changes_that_were_overdrawn_at_some_brokers_are_owed_at_all(self):
        acme = self.tenant("add", "acme", "--max-changes", 20)
        sessions = [self.session(acme, name, via=name) for name in self.brokers]
        for session in sessions:
            self.assertEqual(session.change("unsubscribe", 1)["code"], "unknown_subscription")
        self.await_use("sessions", len(sessions))
        allowed, began = 0, time.monotonic()
        for number in range(150):
            allowed += sum(session.change("subscribe", number, "TRUE")["type"] == "ack" for session in sessions)
        # Each broker may allow a second's worth before it hears of the others. Counting apart, each allows that always.
        self.assertLessEqual(allowed, 20 * (time.monotonic() - began + len(sessions) + 1))


if __name__ == "__main__":
    unittest.main()
