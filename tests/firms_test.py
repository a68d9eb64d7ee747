"""Each firm keeps to its rights, entitlement and quotas, and out of the others' way."""

import json
import re
import signal
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE, WEIR, stop, wait_until, weir
from secure_harness import SecureTest, acting_as


class FirmTest(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=3)

    def home_of(self, session):
        """The broker that has that session open."""
        while (line := session.lines.get(timeout=90)).get("state") != "connected":
            pass
        return line["broker"]


class Rights(FirmTest):
    def test_each_right_must_be_granted(self):
        reader, writer = self.firm("add", "reader"), self.firm("add", "writer", "--rights", "publish")
        self.assert_fatal(self.session(writer, "s"), "forbidden")
        with acting_as(reader):
            self.assert_refused(weir("pub", "--server", self.server, stdin='{"n": 1}\n'), "no right to publish")
            for command in (["status"], ["drain", "a1"], ["firm", "list"], ["firm", "add", "friend"],
                            ["firm", "set", "reader", "--rights", "administer"]):
                self.assert_refused(weir(*command, "--server", self.server), "right to administer")
        subscriber = self.listen(reader, "s")
        self.assertEqual(self.answers(writer, [{"n": 2}])[0]["type"], "ack")
        self.assertEqual(subscriber.events(1), [{"n": 2}])
        self.firm("set", "reader", "--rights", "publish")
        self.assert_fatal(subscriber, "forbidden")

    def test_revoking_cuts_those_who_use_that_credential_at_every_broker(self):
        old = self.firm("add", "acme")
        new = json.loads(self.firm("issue", "acme", "--json"))
        leaving = [self.listen(old, f"old-{name}", via=name) for name in self.brokers]
        staying = self.listen(new["credential"], "new")
        listed = {firm["name"]: firm for firm in json.loads(self.firm("list", "--json"))["firms"]}
        self.assertEqual(listed["acme"]["credentials"][1], new["id"])
        self.firm("revoke", "acme", listed["acme"]["credentials"][0])
        self.publish("a1", [{"n": 1}])
        for subscriber in [*leaving, self.session(old, "again")]:
            self.assert_fatal(subscriber, "unauthenticated")
        self.assertEqual(staying.events(1), [{"n": 1}])
        self.firm("revoke", "acme")
        self.assert_fatal(staying, "unauthenticated")

    def test_an_administrator_who_gives_up_the_right_is_told_that_it_worked(self):
        with acting_as(self.firm("add", "deputy", "--rights", "administer")):
            self.assertIn("in force at every broker", self.firm("set", "deputy", "--rights", "subscribe"))

    def test_a_command_fails_plainly_if_its_output_cannot_be_written(self):
        for command in (["firm", "add", "acme"], ["status", "--json"]):  # Less than a buffer, and more.
            with open("/dev/full", "w") as full:
                result = subprocess.run([WEIR, *command, "-s", self.server], stdout=full, stderr=subprocess.PIPE, text=True)
            self.assertEqual(result.returncode, 1, result.stderr)
            self.assertIn("cannot write", result.stderr)

    def test_the_first_operator_credential_can_be_replaced_but_not_lost(self):
        self.assert_refused(weir("firm", "revoke", "operator", "--server", self.server), "must keep a credential")
        self.assert_refused(weir("firm", "add", "operator", "--server", self.server), "exists already")
        new = self.firm("issue", "operator")
        self.firm("revoke", "operator", json.loads(self.firm("list", "--json"))["firms"][0]["credentials"][0])
        stop(self.process)
        self.up()
        self.assert_refused(weir("firm", "list", "--server", self.server), "unauthenticated")
        with acting_as(new):
            self.assertIn("administer", self.firm("list"))


class Entitlements(FirmTest):
    NORTH, SOUTH = {"venue": "north", "n": 1}, {"venue": "south", "n": 2}

    def test_it_confines_subscriptions_through_changes_and_failover(self):
        acme = self.firm("add", "acme", "--entitlement", "venue = 'north'")
        subscriber = self.session(acme, "s")
        home = self.home_of(subscriber)
        self.assertEqual(subscriber.change("subscribe", 1, "n > 0) OR (n > 0")["code"], "invalid_filter")
        self.assertEqual(subscriber.change("subscribe", 1, "venue = 'south'")["type"], "ack")
        self.assertEqual(subscriber.change("modify", 1, "venue = 'south' OR n > 0")["type"], "ack")
        self.publish("a1", [self.SOUTH, {"n": 3}, self.NORTH])
        self.assertEqual(subscriber.events(1), [self.NORTH])
        self.await_health()
        self.kill(home)
        self.publish(next(name for name in self.brokers if name != home), [self.SOUTH, self.NORTH])
        self.assertEqual(subscriber.events(1), [self.NORTH])

    def test_explain_knows_of_it_and_only_administrators_may_ask(self):
        acme = self.firm("add", "acme", "--rights", "publish,subscribe", "--entitlement", "venue = 'north'")
        stop(self.listen(acme, "s", "n > 0").process)
        self.answers(acme, [self.NORTH], name="desk")
        question = ("explain", "--server", self.server, "--session", "acme/s", "--publisher", "acme/desk", "--json")
        for event, passes in ((self.NORTH, True), (self.SOUTH, False)):
            self.assertEqual(json.loads(weir(*question, json.dumps(event)).stdout)["hops"][-1]["passes"], passes)
        with acting_as(self.firm("add", "rival")):
            self.assert_refused(weir(*question, json.dumps(self.NORTH)), "right to administer")

    def test_it_bounds_what_is_published(self):
        acme = self.firm("add", "acme", "--rights", "publish", "--entitlement", "venue = 'north'")
        subscriber = self.listen(self.operator, "s")
        answers = self.answers(acme, [self.SOUTH, {"n": 3}, self.NORTH])
        self.assertEqual([answer.get("code") for answer in answers], ["forbidden", "forbidden", None])
        self.assertEqual(subscriber.events(1), [self.NORTH])

    def test_changing_it_ends_every_session_until_that_is_deleted(self):
        acme = self.firm("add", "acme", "--entitlement", "venue = 'north'")
        present, away = self.listen(acme, "present"), self.listen(acme, "away")
        stop(away.process)
        self.assert_refused(weir("firm", "set", "acme", "--entitlement", "n >", "-s", self.server), "invalid_filter")
        self.firm("set", "acme", "--max-changes", 1000)  # Other terms leave sessions alone.
        self.publish("a1", [self.NORTH])
        self.assertEqual(present.events(1), [self.NORTH])
        self.firm("set", "acme", "--entitlement", "venue = 'south'")
        self.publish("a1", [self.NORTH, self.SOUTH])
        self.assert_fatal(present, "entitlement_changed")
        for _ in range(2):
            self.assert_fatal(self.session(acme, "away"), "entitlement_changed")
        with acting_as(acme):
            self.assertEqual(weir("session", "delete", "away", "--server", self.server).returncode, 0)
        afresh = self.listen(acme, "away")
        self.publish("a1", [self.NORTH, self.SOUTH])
        self.assertEqual(afresh.events(1), [self.SOUTH])


class Isolation(FirmTest):
    def setUp(self):
        super().setUp()
        self.acme, self.rival = (self.firm("add", name, "--rights", "publish,subscribe") for name in ("acme", "rival"))

    def test_no_firm_can_resume_fence_or_delete_the_session_of_another(self):
        victim = self.listen(self.acme, "algo", "n = 1")
        # Subscription 1 would be a duplicate if any of these had reached the victim's session.
        others = [self.listen(credential, name, "n = 2")
                  for credential in (self.rival, self.operator) for name in ("algo", "acme/algo", "../acme/algo")]
        self.publish("a1", [{"n": 1}, {"n": 2}])
        self.assertEqual([other.events(1) for other in others], [[{"n": 2}]] * 6)
        with acting_as(self.rival):
            for name in ("algo", "acme/algo"):
                self.assertEqual(weir("session", "delete", name, "--server", self.server).returncode, 0)
        self.publish("a1", [{"n": 1}])
        self.assertEqual(victim.events(2), [{"n": 1}] * 2)
        self.assertEqual(weir("session", "delete", "acme/algo", "--server", self.server).returncode, 0)
        self.assert_fatal(victim, "session_deleted")

    def test_publishers_of_one_name_stay_apart_and_the_name_stays_secret(self):
        subscriber = self.listen(self.rival, "s")
        ids = []
        for credential in (self.acme, self.rival, self.operator, self.acme):
            ids.append(self.answers(credential, [{"n": len(ids)}], name="secret-desk")[0]["id"])
            self.assertEqual(subscriber.next()["id"], ids[-1])
        names, numbers = zip(*(event_id.split(":") for event_id in ids))
        self.assertEqual(numbers, ("1", "1", "1", "2"))
        self.assertEqual((len(set(names)), names[2], names[3]), (3, "secret-desk", names[0]))
        self.assertNotRegex(names[0], "acme|secret")
        self.assertFalse(self.answers(self.rival, [{"n": 9}], name=names[0])[0]["id"].startswith(names[0]))
        self.assert_refused(weir("pub", "-s", self.server, "--name", names[0], stdin='{"n": 9}\n'), "invalid_name")


class Quotas(FirmTest):
    def test_subscriptions_count_across_sessions_even_when_away(self):
        acme = self.firm("add", "acme", "--max-subscriptions", 3)
        stop(self.listen(acme, "away").process)
        subscriber = self.listen(acme, "present")
        steps = [("subscribe", 2, None), ("subscribe", 3, "quota_exceeded"), ("modify", 2, None),
                 ("unsubscribe", 2, None), ("subscribe", 3, None), ("subscribe", 4, "quota_exceeded")]
        for op, number, code in steps:
            self.assertEqual(subscriber.change(op, number, op != "unsubscribe" and "n > 0").get("code"), code)
        self.listen(self.firm("add", "rival", "--max-subscriptions", 3), "s")
        self.assertEqual(weir("session", "delete", "acme/away", "--server", self.server).returncode, 0)
        self.assertEqual(subscriber.change("subscribe", 4, "n > 0")["type"], "ack")

    def test_changes_beyond_the_rate_are_refused_and_leave_the_filter_alone(self):
        subscriber = self.listen(self.firm("add", "acme", "--max-changes", 5), "s", "n = 0")
        numbers = range(1, 1001)
        subscriber.process.stdin.writelines(
            json.dumps({"op": "modify", "id": 1, "filter": f"n = {n}"}) + "\n" for n in numbers)
        subscriber.process.stdin.flush()
        codes = {n: subscriber.next().get("code") for n in numbers}
        self.assertEqual(set(codes.values()), {None, "quota_exceeded"})
        self.publish("a1", [{"n": n} for n in numbers])
        self.assertEqual(subscriber.events(1), [{"n": max(n for n in numbers if not codes[n])}])
        self.assertEqual(subscriber.change("unsubscribe", 1)["type"], "ack")

    def test_a_publisher_beyond_either_rate_is_slowed_and_loses_nothing(self):
        events = [{"n": n, "pad": "x" * 1000} for n in range(600)]
        subscriber = self.listen(self.operator, "s")
        for name, option, most in (("chatty", "--max-events", 150), ("bulky", "--max-event-bytes", 150_000)):
            credential = self.firm("add", name, "--rights", "publish", option, most)
            began = time.monotonic()
            self.assertEqual([answer["type"] for answer in self.answers(credential, events)], ["ack"] * len(events))
            # Four seconds' worth, less the second and the frame of 64 KiB that may come at once.
            self.assertGreater(time.monotonic() - began, 2.5)
            self.assertEqual(subscriber.events(len(events)), events)

    def test_a_firm_deep_in_debt_holds_up_nobody_else_and_gains_nothing_by_calling_again(self):
        acme = self.firm("add", "acme", "--rights", "publish", "--max-event-bytes", 10)
        subscriber = self.listen(self.operator, "s")
        self.assertEqual(self.answers(acme, [{"pad": "x" * 50_000}])[0]["type"], "ack")
        subscriber.events(1)
        again = self.spawn(WEIR, "pub", "--server", self.server, "--name", "feed", "--credential", acme,
                           stdin=subprocess.PIPE)
        with again.stdin as lines:
            lines.write('{"from": "acme"}\n')
        reports = lambda: [self.https(broker["http"], "/metrics", f"Bearer {self.operator}")[1]
                           for broker in self.brokers.values()]
        slowed = lambda: sum(map(int, re.findall(r"^weir_publishers_slowed_total\S* (\d+)", "".join(reports()), re.M)))
        wait_until(lambda: slowed() >= 2, "its second connection to be slowed")
        self.publish("a1", [{"from": "house"}])
        self.assertEqual(subscriber.events(1), [{"from": "house"}])
        self.firm("set", "acme", "--max-event-bytes", 0)
        self.assertEqual(subscriber.events(1), [{"from": "acme"}])
        self.assertEqual(again.wait(PATIENCE), 0)

    def test_refusals_stay_true_through_a_failover(self):
        subscriber = self.session(self.firm("add", "acme", "--max-subscriptions", 2000), "s")
        home = self.home_of(subscriber)
        self.await_health()
        numbers = range(1, 6001)
        subscriber.process.stdin.writelines(
            json.dumps({"op": "subscribe", "id": n, "filter": "n = 1"}) + "\n" for n in numbers)
        subscriber.process.stdin.flush()
        codes = [subscriber.next().get("code") for _ in range(1900)]
        self.kill(home)
        codes += [subscriber.next().get("code") for _ in numbers[len(codes):]]
        self.assertEqual(codes, [None] * 2000 + ["quota_exceeded"] * 4000)
        self.publish(next(name for name in self.brokers if name != home), [{"n": 1}])
        self.assertEqual(subscriber.next()["subscriptions"], list(numbers[:2000]))

    def test_a_new_firm_has_limits_on_all_that_takes_memory(self):
        self.firm("add", "acme")
        self.assertIn("most sessions: 1000 (0 in use)", self.firm("list"))

    def test_a_session_without_a_name_stops_counting_when_it_expires(self):
        acme = self.firm("add", "acme", "--max-sessions", 1, "--max-lag", 1)
        nameless = self.listen(acme, "")
        self.assert_fatal(self.session(acme, "next"), "quota_exceeded")
        nameless.process.kill()
        wait_until(lambda: "most sessions: 1 (0 in use)" in self.firm("list"), "it to be deleted")
        self.listen(acme, "next")

    def test_bytes_of_filters(self):
        subscriber = self.session(self.firm("add", "acme", "--max-filter-bytes", 25_000), "s")
        steps = [("subscribe", 1, 10_000, None), ("subscribe", 2, 10_000, None), ("subscribe", 3, 10_000, "quota_exceeded"),
                 ("modify", 1, 20_000, "quota_exceeded"), ("modify", 1, 9_000, None), ("modify", 2, 0, None),
                 ("subscribe", 3, 10_000, None)]
        for op, number, size, code in steps:
            self.assertEqual(subscriber.change(op, number, f"s = '{'x' * size}'").get("code"), code, (op, number))

    def test_connections(self):
        acme = self.firm("add", "acme", "--max-connections", 1)
        first = self.listen(acme, "first")
        self.assert_fatal(self.session(acme, "second"), "quota_exceeded")
        stop(first.process)
        self.listen(acme, "second")

    def test_a_session_that_lags_or_stays_away_too_long_is_ended(self):
        acme = self.firm("add", "acme", "--max-lag", 2)
        keen, frozen, away = (self.listen(acme, name) for name in ("keen", "frozen", "away"))
        patient = self.listen(self.firm("add", "rival"), "patient")
        stop(patient.process)
        stop(away.process)
        frozen.process.send_signal(signal.SIGSTOP)
        self.addCleanup(frozen.process.send_signal, signal.SIGCONT)
        self.publish("a1", [{"n": 1}])

        def expired():
            logs = "".join(log.read_text() for log in self.plan.glob("logs/a*.log"))
            return {line.split()[-1] for line in logs.splitlines() if "session_expired" in line}

        wait_until(lambda: len(expired()) >= 2, "sessions to expire")
        self.assertEqual(expired(), {"acme/frozen", "acme/away"})
        self.assert_fatal(self.session(acme, "away"), "session_expired")
        self.assertEqual(keen.events(1), [{"n": 1}])
        self.assertEqual(self.session(self.firm("issue", "rival"), "patient").events(1), [{"n": 1}])


class ClusterWideQuotas(SecureTest):
    """Two tiers of relays in each of two sites, so that usage has the longest way to go."""

    def setUp(self):
        super().setUp()
        self.up_secure(6, 2, "--set", "relay_fanout=2")

    def used(self, via, resource):
        listed = json.loads(weir("firm", "list", "--json", "--server", self.brokers[via]["client"]).stdout)
        return next(firm for firm in listed["firms"] if firm["name"] == "acme")["used"][resource]

    def await_use(self, resource, amount):
        for name in self.brokers:
            wait_until(lambda: self.used(name, resource) == amount, f"{name} to know of {amount} {resource}")

    def test_subscriptions_and_sessions(self):
        acme = self.firm("add", "acme", "--max-subscriptions", 2, "--max-sessions", 3)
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
        acme = self.firm("add", "acme", "--max-subscriptions", 2)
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
        acme = self.firm("add", "acme", "--rights", "publish", "--max-publishers", 2)
        for name, via in (("one", "a2"), ("two", "b2")):
            self.assertEqual(self.answers(acme, [{"n": 1}], name, via)[0]["type"], "ack")
        self.await_use("publishers", 2)
        for via in self.brokers:
            self.assertEqual(self.answers(acme, [{"n": 1}], "three", via)[0]["code"], "quota_exceeded")
            self.assertEqual(self.answers(acme, [{"n": 1}], "one", via)[0]["type"], "ack")

    def test_a_connection_waits_for_one_elsewhere_to_go(self):
        acme = self.firm("add", "acme", "--max-connections", 1)
        first = self.listen(acme, "first", via="a2")
        self.await_use("connections", 1)
        second = self.session(acme, "second", via="b2")
        self.assertEqual(second.lines.get(timeout=PATIENCE)["state"], "disconnected")
        self.assertIn("acme may have at most 1 connections", (self.plan / "logs" / "b2.log").read_text())
        stop(first.process)
        self.assertEqual(second.change("subscribe", 1, "TRUE")["type"], "ack")

    def test_publishers_at_every_broker_share_one_rate(self):
        acme = self.firm("add", "acme", "--rights", "publish", "--max-events", 1000)
        events, began = [{"pad": "x" * 1000}] * 3000, time.monotonic()
        with ThreadPoolExecutor() as pool:
            answers = list(pool.map(lambda name: self.answers(acme, events, name=name, via=name), self.brokers))
        self.assertEqual([answer["type"] for answer in sum(answers, [])], ["ack"] * len(events) * len(self.brokers))
        # Each broker may allow a second's worth before it hears of the others. Counting apart, they would take two or three.
        self.assertGreater(time.monotonic() - began, 1.5 * len(self.brokers))

    def test_changes_that_were_overdrawn_at_some_brokers_are_owed_at_all(self):
        acme = self.firm("add", "acme", "--max-changes", 20)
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
