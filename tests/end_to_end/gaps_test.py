"""A session that has met lost events goes on, with its filters, once a client accepts the gap."""

import unittest

from gap_harness import GapTest
from harness import stop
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
        self.assertEqual(subscribe({"accept-gap": "true"}).next()["n"], "2")


if __name__ == "__main__":
    unittest.main()
