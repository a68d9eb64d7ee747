"""Each tenant keeps to its quotas."""

import json
import re
import signal
import subprocess
import time
import unittest

from harness import PATIENCE, WEIR, stop, wait_until, weir
from secure_harness import TenantTest


class Quotas(TenantTest):
    def test_subscriptions_count_across_sessions_even_when_away(self):
        acme = self.tenant("add", "acme", "--max-subscriptions", 3)
        stop(self.listen(acme, "away").process)
        subscriber = self.listen(acme, "present")
        steps = [("subscribe", 2, None), ("subscribe", 3, "quota_exceeded"), ("modify", 2, None),
                 ("unsubscribe", 2, None), ("subscribe", 3, None), ("subscribe", 4, "quota_exceeded")]
        for op, number, code in steps:
            self.assertEqual(subscriber.change(op, number, op != "unsubscribe" and "n > 0").get("code"), code)
        self.listen(self.tenant("add", "rival", "--max-subscriptions", 3), "s")
        self.assertEqual(weir("session", "delete", "acme/away", "--server", self.server).returncode, 0)
        self.assertEqual(subscriber.change("subscribe", 4, "n > 0")["type"], "ack")

    def test_changes_beyond_the_rate_are_refused_and_leave_the_filter_alone(self):
        subscriber = self.listen(self.tenant("add", "acme", "--max-changes", 5), "s", "n = 0")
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
            credential = self.tenant("add", name, "--rights", "publish", option, most)
            began = time.monotonic()
            self.assertEqual([answer["type"] for answer in self.answers(credential, events)], ["ack"] * len(events))
            # Four seconds' worth, less the second and the frame of 64 KiB that may come at once.
            self.assertGreater(time.monotonic() - began, 2.5)
            self.assertEqual(subscriber.events(len(events)), events)

    def test_a_tenant_deep_in_debt_holds_up_nobody_else_and_gains_nothing_by_calling_again(self):
        acme = self.tenant("add", "acme", "--rights", "publish", "--max-event-bytes", 10)
        subscriber = self.listen(self.operator, "s")
        self.assertEqual(self.answers(acme, [{"pad": "x" * 50_000}])[0]["type"], "ack")
        subscriber.events(1)
        again = self.spawn(WEIR, "pub", "--server", self.server, "--name", "feed", "--credential", acme,
                           stdin=subprocess.PIPE)
        with again.stdin as lines:
            lines.write('{"from": "acme"}\n')
        reports = lambda: [self.https(broker["http"], "/metrics", f"Bearer {self.operator}")[1]
                           for broker in self.brokers.values()]
        slowed = lambda: sum(map(int, re.findall(r"^weir_publishers_throttled_total\S* (\d+)", "".join(reports()), re.M)))
        wait_until(lambda: slowed() >= 2, "its second connection to be slowed")
        self.publish("a1", [{"from": "house"}])
        self.assertEqual(subscriber.events(1), [{"from": "house"}])
        self.tenant("set", "acme", "--max-event-bytes", 0)
        self.assertEqual(subscriber.events(1), [{"from": "acme"}])
        self.assertEqual(again.wait(PATIENCE), 0)

    def test_refusals_stay_true_through_a_failover(self):
        subscriber = self.session(self.tenant("add", "acme", "--max-subscriptions", 2000), "s")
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

    def test_a_new_tenant_has_limits_on_all_that_takes_memory(self):
        self.tenant("add", "acme")
        self.assertIn("most sessions: 1000 (0 in use)", self.tenant("list"))

    def test_a_session_without_a_name_stops_counting_when_it_expires(self):
        acme = self.tenant("add", "acme", "--max-sessions", 1, "--max-lag", 1)
        nameless = self.listen(acme, "")
        self.assert_fatal(self.session(acme, "next"), "quota_exceeded")
        nameless.process.kill()
        wait_until(lambda: (listed := weir("session", "list", "--json", "--server", self.server)).returncode == 0 and not listed.stdout, "it to be deleted")
        for name, broker in self.brokers.items():
            wait_until(lambda: "most sessions: 1 (0 in use)" in weir("tenant", "list", "--server", broker["client"]).stdout, f"{name} to hear of that")
        self.listen(acme, "next")

    def test_bytes_of_filters(self):
        subscriber = self.session(self.tenant("add", "acme", "--max-filter-bytes", 125_000), "s")  # A byte of these costs five.
        steps = [("subscribe", 1, 10_000, None), ("subscribe", 2, 10_000, None), ("subscribe", 3, 10_000, "quota_exceeded"),
                 ("modify", 1, 20_000, "quota_exceeded"), ("modify", 1, 9_000, None), ("modify", 2, 0, None),
                 ("subscribe", 3, 10_000, None)]
        for op, number, size, code in steps:
            self.assertEqual(subscriber.change(op, number, f"s = '{'x' * size}'").get("code"), code, (op, number))

    def test_connections(self):
        acme = self.tenant("add", "acme", "--max-connections", 1)
        first = self.listen(acme, "first")
        self.assert_fatal(self.session(acme, "second"), "quota_exceeded")
        stop(first.process)
        self.listen(acme, "second")

    def test_a_session_that_lags_or_stays_away_too_long_is_ended(self):
        acme = self.tenant("add", "acme", "--max-lag", 2)
        keen, frozen, away = (self.listen(acme, name) for name in ("keen", "frozen", "away"))
        patient = self.listen(self.tenant("add", "rival"), "patient")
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
        self.assertEqual(self.session(self.tenant("issue", "rival"), "patient").events(1), [{"n": 1}])


if __name__ == "__main__":
    unittest.main()
