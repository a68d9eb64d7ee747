"""A session that has met lost events goes on, with its filters or with others, once a client accepts the gap."""

import json
import re
import unittest

from gap_harness import GapTest
from harness import stop, weir
from stomp_socket import StompSocket


class AcceptingAGap(GapTest):
    def test_weir_sub(self):
        stop(self.subscribe("b1", "desk", "n > 0").process)
        self.lose_event_1_and_publish_2()
        for _ in range(2):
            self.assert_fatal(self.resume("b1", "desk"), "data_lost")
        accepting = self.resume("b1", "desk", "--accept-gap")
        self.assertEqual(accepting.events(1), [{"n": 2}])
        stop(accepting.process)
        self.publish("a1", [{"n": 3}])
        self.assertEqual(self.resume("b1", "desk").events(1), [{"n": 3}])

    def test_weir_sub_with_filters(self):
        first = self.subscribe("b1", "desk", "n > 0")
        self.assertEqual(first.change("subscribe", 7, "n = 2")["type"], "ack")
        stop(first.process)
        self.lose_event_1_and_publish_2()
        self.assert_fatal(self.resume("b1", "desk"), "data_lost")
        command = "sub", "--server", self.brokers["b1"]["client"], "--session", "desk", "--accept-gap"
        self.assert_refused(weir(*command, "n <"), "invalid_filter")
        self.assert_refused(weir(*command, "--stdin", "--gap-lines", 2, stdin='{"op": "subscribe", "id": 7, "filter": "n < 0"}\n'),
                            "the input ended after 1 of the 2 lines")
        self.assert_refused(weir(*command, "--stdin", "--gap-lines", 1, stdin="nonsense\n"), "the gap has not been accepted")
        self.publish("a1", [{"n": -3}])
        result = weir(*command, "--count", 2, "n < 0")
        self.assertEqual((result.returncode, re.findall(r"\[(.*)\] n=(.*)", result.stdout)), (0, [("1", "-1"), ("1", "-3")]), result.stderr)

    def test_a_tenant_at_its_quotas_replaces_all_its_filters(self):
        def lines(first):
            return "".join(json.dumps({"op": "subscribe", "id": n, "filter": f"n = {n}"}) + "\n" for n in range(first, first + 1000))

        command = "sub", "--server", self.brokers["b1"]["client"], "--session", "desk", "--json", "--stdin", "--count", 1
        self.server = self.brokers["b1"]["client"]
        firm = self.tenant("add", "firm", "--max-subscriptions", 1000)
        first = self.session(firm, "desk", "b1")
        print(lines(1), file=first.process.stdin, flush=True)
        self.assertEqual({first.next()["type"] for _ in range(1000)}, {"ack"})
        stop(first.process)
        self.tenant("set", "firm", "--max-changes", 10)
        self.lose_event_1_and_publish_2()
        self.assert_fatal(self.session(firm, "desk", "b1"), "data_lost")
        result = weir(*command, "--credential", firm, "--accept-gap", "--gap-lines", 1000, stdin=lines(-1000))
        told = [line for line in map(json.loads, result.stdout.splitlines()) if line["type"] != "status"]
        self.assertEqual([line["type"] for line in told], ["ack"] * 1000 + ["event"], told[-1])
        self.assertEqual((result.returncode, told[-1]["subscriptions"]), (0, [-1]))

    def test_stomp(self):
        def subscribe(headers):
            caller = StompSocket(self, self.brokers["b1"]["stomp"], self.operator, {"client-id": "desk"})
            caller.send("SUBSCRIBE", {"id": 1, "destination": "/topic/>", "selector": "n > 0",
                                      "activemq.subscriptionName": "all"} | headers)
            return caller

        first = subscribe({"receipt": "subscribed"})
        self.assertEqual(first.next()["receipt-id"], "subscribed")
        first.request("DISCONNECT", {})
        self.lose_event_1_and_publish_2()
        self.assertEqual(subscribe({}).next()["code"], "data_lost")
        self.assertEqual(subscribe({"accept-gap": "yes"}).next()["code"], "invalid_request")
        self.assertEqual(subscribe({"accept-gap": "true", "selector": "n <"}).next()["code"], "invalid_filter")
        accepting = subscribe({"accept-gap": "true", "selector": "n <> 0", "receipt": "accepted"})
        self.assertEqual(accepting.next()["receipt-id"], "accepted")
        self.assertEqual([accepting.next()["n"] for _ in range(2)], ["-1", "2"])


if __name__ == "__main__":
    unittest.main()
