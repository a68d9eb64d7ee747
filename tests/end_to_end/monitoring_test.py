"""What operators see: metrics, alerts, `weir top` and `weir explain`."""

import fcntl
import json
import os
import re
import subprocess
import termios
import unittest
from pathlib import Path

from harness import WEIR, WeirTest, http_get, stop, wait_until, weir

RULES = Path(__file__).resolve().parents[2] / "packaging" / "prometheus"


class Metrics(WeirTest):
    def promtool(self, *arguments, stdin=""):
        result = subprocess.run(["promtool", *arguments], input=stdin, capture_output=True, text=True, cwd=RULES)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def scrape(self):
        return [http_get(broker["http"], "/metrics")[1] for broker in self.brokers.values()]

    def total(self, series):
        return sum(float(re.search(rf"^{series} (.+)$", page, re.M)[1]) for page in self.scrape())

    def test_they_pass_promtool_count_what_happened_and_name_no_session(self):
        self.up("--brokers", 3)
        subscriber = self.subscribe("a1", "secret-desk", "secret_level >= 7")
        self.publish("b1", [{"secret_level": n} for n in range(10)], name="secret-feed")
        subscriber.events(3)
        for page in self.scrape():
            self.promtool("check", "metrics", stdin=page)
            self.assertNotIn("secret", page)
        expected = {"weir_events_published_total": 10, "weir_publish_seconds_count": 10, "weir_deliveries_total": 3,
                    "weir_changes_total": 1, "weir_change_seconds_count": 1, "weir_subscriptions": 1}
        self.assertEqual({series: self.total(series) for series in expected}, expected)
        for series in ("weir_events_withheld_total", "weir_fence_seconds_sum", "weir_flush_seconds_sum"):
            self.assertGreater(self.total(series), 0, series)

    def test_the_example_alerts_fire_as_meant_and_use_only_series_that_exist(self):
        self.promtool("check", "rules", "alerts.yml")
        self.promtool("test", "rules", "alerts_test.yml")
        self.up("--brokers", 2)
        served = set(re.findall(r"^weir_\w+", self.scrape()[0], re.M))
        self.assertEqual(set(re.findall(r"weir_\w+", (RULES / "alerts.yml").read_text())) - served,
                         {"weir_tenant_lag_seconds"})  # Only a secure cluster has it, as administration_test.py checks.


class Top(WeirTest):
    def test_it_follows_a_failover_of_the_very_broker_that_it_was_pointed_at(self):
        self.up("--brokers", 4, "--sites", 1)
        self.await_logs_at_home()
        top = self.spawn(WEIR, "top", "--server", self.brokers["a1"]["client"], "--interval", 0.1, "--json",
                         stdout=subprocess.PIPE)
        self.addCleanup(top.stdout.close)

        def overview():
            return json.loads(top.stdout.readline())

        self.assertEqual(overview()["streams"][0]["primary"], "a1")
        self.kill("a1")
        wait_until(lambda: overview()["streams"][0]["primary"] != "a1", "another primary")
        after = overview()
        self.assertEqual(after["brokers"][0]["state"], "down")
        self.assertIn("took_over", [item["what"] for item in after["notices"]])

    def test_a_narrow_terminal_shows_the_limit_and_q_leaves_it_as_it_was(self):
        self.up("--brokers", 3)
        screen, terminal = os.openpty()
        self.addCleanup(os.close, screen)
        self.addCleanup(os.close, terminal)
        termios.tcsetwinsize(terminal, (24, 80))
        usual_mode = termios.tcgetattr(terminal)
        top = subprocess.Popen([WEIR, "top", "--server", self.brokers["a1"]["client"]], stdin=terminal, stdout=terminal,
                               start_new_session=True, preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
        self.addCleanup(top.kill)
        page = b""
        while b"\x1b[J" not in page:
            page += os.read(screen, 65536)
        self.assertRegex(page.decode(), r"(?s)flush \S+ / \S+.*p99 ms .* lag +limit +behind")
        os.write(screen, b"q")
        wait_until(lambda: top.poll() is not None, "its end")
        self.assertEqual((top.returncode, termios.tcgetattr(terminal)), (0, usual_mode))

    def test_it_and_status_name_the_session_that_is_behind(self):
        self.up("--brokers", 3, "--set", "watermark_interval=100ms")
        stop(self.subscribe("a1", "gone-fishing", "n > 0").process)
        self.publish("b1", [{"n": 1}])
        server = self.brokers["c1"]["client"]
        for command in (["top", "-n", 1, "--interval", 0.1], ["status"]):
            wait_until(lambda: re.search(r"gone-fishing +a1 +away", weir(*command, "--server", server).stdout), command)


class ExplainInANewCluster(WeirTest):
    def test_it_is_right_about_an_event_that_nobody_has_advertised(self):
        self.up("--brokers", 3)
        self.subscribe("a1", "first", "n = 1")
        self.await_health()
        for n, outcome in ((1, "delivered"), (2, "stopped")):
            result = weir("explain", "--server", self.brokers["a1"]["client"], "--session", "first", "--json",
                          json.dumps({"n": n}))
            self.assertEqual(json.loads(result.stdout)["outcome"], outcome)


class Explain(WeirTest):
    def setUp(self):
        super().setUp()
        self.up("--brokers", 6)
        self.publish("c1", [{"room": "nowhere"}])
        self.await_health()

    def ask(self, session, event, *options):
        return weir("explain", "--server", self.brokers["b1"]["client"], "--session", session, *options,
                    json.dumps(event))

    def explain(self, session, event):
        result = self.ask(session, event, "--publisher", "feed", "--json")
        self.assertEqual(result.returncode, 0, result.stderr)
        return json.loads(result.stdout)

    def test_it_names_the_hop_that_stops_an_event_and_agrees_with_what_is_then_delivered(self):
        alarms = self.subscribe("a1", "alarms", "room = 'lab' AND celsius >= 30")
        self.subscribe("a1", "same-edge", "room = 'hall'")
        self.subscribe("a2", "same-site", "room = 'attic'")
        events = [{"room": room, "celsius": 35} for room in ("cellar", "attic", "hall", "lab")]
        answers = [self.explain("alarms", event) for event in events]
        self.assertEqual([(answer["outcome"], answer["stopped_at"]) for answer in answers],
                         [("stopped", 0), ("stopped", 1), ("stopped", 2), ("delivered", None)])
        stream, relay, edge = answers[3]["hops"]
        self.assertEqual([(hop["role"], hop["site"]) for hop in (stream, relay, edge)],
                         [("stream", 2), ("relay", 0), ("edge", 0)])
        self.assertIn("room = 'lab'", relay["summary"]["text"])
        self.assertEqual(edge["matches"], [{"id": 1, "filter": "room = 'lab' AND celsius >= 30", "bytes": 576, "work": 1,
                                            "indexing": "looked up by celsius and room, in 1 row"}])
        self.publish("c1", events)
        self.assertEqual(alarms.events(1), events[3:])

        near_miss = self.ask("alarms", {"room": "lab", "celsius": 29.5}).stdout
        self.assertRegex(near_miss, r"(?s)^[^\n]*would not be delivered.*which needs: celsius >= 30\n.*STOP")
        self.assertNotIn("of that summary", near_miss)
        self.assertIn("the event's celsius is a string, but the filter compares it with a number",
                      self.ask("alarms", {"room": "lab", "celsius": "35"}).stdout)

    def test_it_finds_the_entry_in_a_summary_that_takes_several_questions_to_read(self):
        many = self.resume("a1", "many")
        changes = [{"op": "subscribe", "id": n, "filter": f"room = 'r{n}' AND celsius >= 30"} for n in range(2500)]
        print(*map(json.dumps, changes), sep="\n", file=many.process.stdin, flush=True)
        self.assertEqual({many.next()["type"] for _ in changes}, {"ack"})
        for room in ("r0", "r1300", "r2499"):
            for celsius, admits in ((35, True), (-1000, False)):
                summary = self.explain("many", {"room": room, "celsius": celsius})["hops"][-1]["summary"]
                self.assertGreater(summary["entries"], 2048)
                self.assertEqual((summary["admits"], f"'{room}'" in summary["text"]), (admits, True), summary)

    def test_an_event_for_an_absent_session_is_kept(self):
        stop(self.subscribe("a1", "absent", "n = 1").process)
        wait_until(lambda: self.explain("absent", {"n": 1})["outcome"] == "kept", "the session to be away")
        self.assertEqual(self.explain("absent", {"n": 2})["outcome"], "stopped")

    def test_it_is_right_about_an_absent_session_whose_filters_take_several_questions_to_read(self):
        many = self.resume("a1", "many")
        changes = [{"op": "subscribe", "id": n, "filter": f"room = '{n:0200}'"} for n in range(400)]
        print(*map(json.dumps, changes), sep="\n", file=many.process.stdin, flush=True)
        self.assertEqual({many.next()["type"] for _ in changes}, {"ack"})
        stop(many.process)
        wait_until(lambda: self.explain("many", {"room": f"{0:0200}"})["outcome"] == "kept", "the session to be away")
        self.assertEqual(self.explain("many", {"room": f"{399:0200}"})["outcome"], "kept")
        missed = self.explain("many", {"room": "attic"})
        self.assertEqual((missed["outcome"], missed["hops"][-1]["examined"]), ("stopped", 400))

    def test_it_is_right_about_a_filter_with_accents_and_prints_no_terminal_escapes(self):
        self.subscribe("a1", "odd", "city IN ('Bern', '\x1b[2Jx" + "\u00e9" * 600 + "')")
        printed = self.ask("odd", {"city": "Bern"}).stdout
        self.assertRegex(printed, r"(?s)would be delivered.*\\x1b\[2J")
        self.assertNotIn("\x1b", printed)

    def test_it_says_which_name_it_does_not_know(self):
        self.subscribe("a1", "known", "n = 1")
        self.assertIn('there is no session "unknown"', self.ask("unknown", {}).stderr)
        self.assertIn('there is no publisher "nobody"', self.ask("known", {}, "--publisher", "nobody").stderr)


if __name__ == "__main__":
    unittest.main()
