"""What a subscriber can learn of its own session: what it holds, that it has caught up, and that it is waiting."""

import json
import subprocess
import unittest

from harness import WEIR, WeirTest, stop, weir
from secure_harness import SecureTest
from stomp_socket import StompSocket


class FromTheCommandLine(WeirTest):
    def setUp(self) -> None:
        super().setUp()
        self.up("--brokers", 3, "--sites", 1, "--set", "keep=1h")

    def feed(self, numbers: range) -> None:
        weir("pub", "--server", self.brokers["a1"]["client"], "--name", "feed", stdin="".join(json.dumps({"n": n}) + "\n" for n in numbers))

    def test_a_resumed_session_is_told_where_the_missed_events_end(self) -> None:
        stop(self.subscribe("a1", "desk", "n >= 0").process)
        self.feed(range(5000))
        desk = self.resume("a2", "desk", "--caught-up", "--conflate", "1h")
        self.assertEqual(desk.events(5000), [{"n": n} for n in range(5000)])
        self.assertEqual(desk.next(), {"type": "caught_up"})

    def test_a_replay_is_told_where_the_past_ends(self) -> None:
        self.feed(range(100))
        mistyped = self.resume("a1", "desk", "--from", "feed:50", "n >")
        self.assertEqual(mistyped.next()["type"], "error")
        stop(mistyped.process)
        desk = self.resume("a1", "desk", "--caught-up", "--from", "feed:1", "n >= 0")
        self.assertEqual([desk.next()["type"] for _ in range(102)], ["ack"] + ["event"] * 100 + ["caught_up"])

    def test_a_resumed_session_lists_what_it_holds(self) -> None:
        stop(self.subscribe("a1", "desk", "n >= 0").process)
        self.assertEqual(self.resume("a2", "desk", "--list").next(), {"type": "subscriptions", "subscriptions": [{"id": 1, "filter": "n >= 0"}]})


class OverStomp(SecureTest):
    def setUp(self) -> None:
        super().setUp()
        self.up_secure(3, 1)

    def call(self, headers: dict[str, object]) -> StompSocket:
        return StompSocket(self, self.brokers["a1"]["stomp"], self.operator, headers)

    def test_a_client_that_asks_for_notices_hears_of_catching_up_and_of_waiting(self) -> None:
        headers = {"id": 1, "destination": "/topic/a", "durable": "true", "ack": "client"}
        desk = self.call({"client-id": "desk"})
        desk.request("SUBSCRIBE", headers)
        desk.request("DISCONNECT", {})
        self.call({}).request("SEND", {"destination": "/topic/a"})
        desk = self.call({"client-id": "desk", "notices": "true"})
        desk.send("SUBSCRIBE", headers | {"receipt": "r"})
        messages = [desk.next() for _ in range(3)]
        self.assertEqual([message.get("weir-type") for message in messages], [None, "caught-up", "waiting"])
        for message in messages:
            desk.send("ACK", {"id": message["ack"]})
        self.assertEqual(desk.next()[""], "RECEIPT")

    def test_one_connection_has_a_thousand_durable_subscriptions(self) -> None:
        # Each turn of the connection visits them all, which is slow under ThreadSanitizer.
        count = 200 if b"libtsan" in subprocess.check_output(["ldd", WEIR]) else 1000
        desk, feed = self.call({"client-id": "desk"}), self.call({})
        for n in range(count):
            desk.send("SUBSCRIBE", {"id": n, "destination": f"/topic/{n}", "durable": "true", "receipt": n})
        self.assertEqual([desk.next().get("receipt-id") for _ in range(count)], [str(n) for n in range(count)])
        for n in range(count):
            feed.send("SEND", {"destination": f"/topic/{n}"})
        self.assertEqual(sorted(int(desk.next()["subscription"]) for _ in range(count)), list(range(count)))
        self.assertEqual(desk.request("DISCONNECT", {})[""], "RECEIPT")


if __name__ == "__main__":
    unittest.main()
