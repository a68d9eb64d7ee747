"""A feed whose numbers begin again each day, and what operators see of it."""

import json
import re
import subprocess
import time
import unittest

from harness import WEIR, Subscriber, stop, wait_until, weir
from secure_harness import SecureTest, acting_as
from stomp_socket import StompSocket


class TradingDay(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(4, 1, "--set", "keep=5min")
        self.await_health()
        self.server = ["--server", ",".join(broker["client"] for broker in self.brokers.values())]

    def offer(self, day, numbers, *options):
        text = "".join(json.dumps({"day": day, "n": n}) + "\n" for n in numbers)
        result = weir("pub", *self.server, "--json", "--name", "tape", "--sequence", "n", "--sequence-epoch", day, *options, stdin=text)
        return [line.get("code") or ("duplicate" if line.get("duplicate") else "ack") for line in map(json.loads, result.stdout.splitlines())]

    def handler(self, day):
        process = self.spawn(WEIR, "pub", *self.server, "--json", "--name", "tape", "--sequence", "n", "--sequence-epoch", day, "--standby",
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        return Subscriber(process)

    def send(self, handler, day, n):
        print(json.dumps({"day": day, "n": n}), file=handler.process.stdin, flush=True)

    def listed(self):
        return {row["name"]: row for row in map(json.loads, weir("publisher", "list", *self.server, "--json").stdout.splitlines())}

    def gauge(self, name):
        reports = [broker["report"] for broker in json.loads(weir("status", *self.server, "--json").stdout)["brokers"] if broker.get("report")]
        return max(report["gauges"][name] for report in reports)

    def test_a_higher_epoch_begins_afresh_and_a_lower_one_stays_over_through_a_crash(self):
        desk = self.subscribe("a1", "desk", "n > 0")
        self.assertEqual(self.offer(7, [1, 2, 9]), ["ack"] * 3)
        self.assertEqual(self.offer(8, []), [], "opening alone does not end the day")
        self.assertEqual(self.offer(7, [9, 10]), ["duplicate", "ack"])
        self.assertEqual(self.offer(8, [1, 1, 2]), ["ack", "duplicate", "ack"])
        self.kill(self.listed()["tape"]["broker"])
        self.assertEqual(self.offer(7, [11]) + self.offer(0, [12]) + self.offer(8, [2, 3]), ["duplicate"] * 3 + ["ack"])
        self.assertEqual(self.offer(7, [], "--resume-after", 20) + self.offer(8, [], "--resume-after", 1), ["invalid_request"] * 2)
        self.assertEqual(self.offer(9, [1, 2], "--resume-after", 1), ["duplicate", "ack"])
        self.assertEqual([(event["day"], event["n"]) for event in desk.events(8)], [(7, 1), (7, 2), (7, 9), (7, 10), (8, 1), (8, 2), (8, 3), (9, 2)])
        self.assertIn("needs --sequence", weir("pub", *self.server, "--name", "tape", "--sequence-epoch", 9).stderr)

    def test_the_next_days_standby_takes_none_of_its_events_for_duplicates(self):
        desk = self.subscribe("a1", "desk", "n > 0")
        monday = self.handler(7)
        self.send(monday, 7, 50)
        self.assertEqual(monday.next()["type"], "ack")
        self.assertEqual(self.gauge("feeds_without_standby"), 1)
        tuesday, sunday = self.handler(8), self.handler(6)
        self.send(tuesday, 8, 1)
        self.send(sunday, 6, 99)
        self.assertEqual(sunday.next(), {"type": "ack", "duplicate": True})
        wait_until(lambda: self.listed()["tape"]["standbys"] == 2, "both standbys")
        self.assertEqual(self.gauge("feeds_without_standby"), 0)
        stop(sunday.process)
        stop(monday.process)
        self.assertIn("id", tuesday.next())
        self.assertEqual(desk.events(2), [{"day": 7, "n": 50}, {"day": 8, "n": 1}])

        stop(tuesday.process)
        wait_until(lambda: self.listed()["tape"]["state"] == "absent" and self.gauge("feed_idle_ms") > 500, "the feed to be seen as silent")
        self.offer(8, [])
        wait_until(lambda: self.listed()["tape"]["state"] == "closed", "the close to be logged")
        row = self.listed()["tape"]
        self.assertEqual((row["state"], row["last_sequence"], row["sequence_epoch"], self.gauge("feed_idle_ms")), ("closed", 1, 8, 0))
        wait_until(lambda: self.gauge("oldest_kept_ms") >= row["idle_ms"], "the oldest event to be found")

    def test_keys_expire_with_leaves_between_a_busy_feeds_events_and_through_a_crash(self):
        screen, plain = self.resume("a1", "screen", "--leaves", "n >= 0"), self.subscribe("a1", "plain", "TRUE")
        self.assertEqual(screen.next()["type"], "ack")
        feed = Subscriber(self.spawn(WEIR, "pub", *self.server, "--json", "--name", "tape", "--key", "k", "--key-ttl", "300ms",
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(feed.process.stdin.close)
        events = [{"k": n // 2, "n": n} for n in range(1500)]
        for event in events:
            print(json.dumps(event), file=feed.process.stdin, flush=True)
            time.sleep(0.002)
            if event["n"] == 700:
                wait_until(self.listed, "the name to be opened")
                self.kill(self.listed()["tape"]["broker"])
        ids = [feed.next()["id"] for _ in events]
        self.assertEqual([(line["id"], line["attributes"]) for line in (plain.next() for _ in events)], list(zip(ids, events)))

        shown, numbers, seen = set(), [], 0
        while seen < len(events) or shown:
            line = screen.next()
            numbers.append(int(line["id"].rpartition(":")[2]))
            if line["type"] == "left":
                shown.remove(line["key"]["k"])
            else:
                shown.add(line["attributes"]["k"])
                seen += 1
        self.assertEqual(numbers, sorted(set(numbers)))
        self.assertEqual(self.listed()["tape"]["keys"], 0)

    def test_only_old_values_expire_and_no_process_need_be_running(self):
        def publish(*options):
            return weir("pub", *self.server, "--name", "tape", "--key", "k", *options).returncode

        screen = self.resume("a1", "screen", "--leaves", "k > 0")
        self.assertEqual(screen.next()["type"], "ack")
        self.assertEqual(publish("--key-ttl", "1h", '{"k": 1, "$payload": "p"}'), 0)
        self.assertEqual(screen.events(1), [{"k": 1, "$payload": "p"}])
        time.sleep(1)
        self.assertEqual(self.listed()["tape"]["keys"], 1)
        self.assertEqual(publish("--key-ttl", "500ms"), 0)
        self.assertEqual(screen.next()["key"], {"k": 1})
        late = self.resume("a1", "late", "--snapshot", "k > 0")
        self.assertEqual([late.next()["type"] for _ in range(2)], ["ack", "snapshot_end"])
        self.assertEqual(publish('{"k": 2}'), 0)
        self.assertEqual(screen.events(1), [{"k": 2}])
        time.sleep(1.5)
        self.assertEqual(self.listed()["tape"]["keys"], 1, "the later process gave no time to live")
        self.assertIn("needs --key", weir("pub", *self.server, "--name", "tape", "--key-ttl", "1h").stderr)

    def test_stomp_has_epochs(self):
        for day, answers in (7, [None, "true"]), (8, [None, "true"]), (7, ["true", "true"]):
            sender = StompSocket(self, self.brokers["a1"]["stomp"], self.operator, {"client-id": "tape", "sequence": "n", "sequence-epoch": day})
            self.assertEqual([sender.request("SEND", {"destination": "t", "n": 1}).get("duplicate") for _ in answers], answers)
            sender.request("DISCONNECT", {})

    def test_a_tenant_lists_only_its_own_names(self):
        self.offer(7, [1])
        with acting_as(self.tenant("add", "acme", "--rights", "publish")):
            self.assertEqual(weir("pub", *self.server, "--name", "quotes", "--key", "k", '{"k": 1}', '{"k": 2}').returncode, 0)
            self.assertEqual([(row["tenant"], row["keys"]) for row in self.listed().values()], [("acme", 2)])
            self.assertIn("forbidden", weir("publisher", "list", *self.server, "--tenant", "operator").stderr)
        with acting_as(self.tenant("add", "reader", "--rights", "subscribe")):
            self.assertIn("forbidden", weir("publisher", "list", *self.server).stderr)
        self.assertEqual(len(self.listed()), 2)
        self.assertTrue(re.search(r"^tape +closed +[0-9.]+ +0 +0 +1 in 7 +operator$", weir("publisher", "list", *self.server).stdout, re.M))


if __name__ == "__main__":
    unittest.main()
