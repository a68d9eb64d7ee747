"""One tenant's STOMP clients cannot exhaust a broker's memory, or leave no room for another tenant's."""

import json
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from secure_harness import SecureTest
from stomp_socket import StompSocket, frame

MIB = 1 << 20


class StompMemory(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(2, 1, "--set", "stomp_bytes=32MiB")
        self.greedy = self.tenant("add", "greedy", "--rights", "publish,subscribe")
        self.honest = self.tenant("add", "honest", "--rights", "publish,subscribe")

    def call(self, credential, headers=None):
        return StompSocket(self, self.brokers["a1"]["stomp"], credential, headers)

    def report(self):
        return json.loads(self.https(self.brokers["a1"]["http"], "/status", f"Bearer {self.operator}")[1])

    def subscribe(self, caller, count, id_bytes=1):
        caller.socket.sendall(b"".join(frame("SUBSCRIBE", {"id": str(n).zfill(id_bytes), "destination": "/topic/big"})
                                       for n in range(count - 1)))
        return caller.request("SUBSCRIBE", {"id": count - 1, "destination": "/topic/big"})

    def publish_large(self, count, size):
        self.publish("a2", [{"destination": "/topic/big", "n": n, "$payload": "x" * size} for n in range(count)])

    def assert_served(self, credential):
        caller = self.call(credential)
        self.assertEqual(caller.request("SUBSCRIBE", {"id": 1, "destination": "/topic/echo"})[""], "RECEIPT")
        caller.send("SEND", {"destination": "/topic/echo"}, "y" * 500_000)
        self.assertEqual(caller.next()["content-length"], "500000")

    def test_an_event_is_copied_for_many_subscriptions_only_as_fast_as_the_client_reads(self):
        reader = self.call(self.greedy)
        self.assertEqual(self.subscribe(reader, 500)[""], "RECEIPT")
        self.publish_large(2, 200_000)  # 200 MB of messages.
        wait_until(lambda: self.report()["stomp"]["messages_sent"] > 0, "the first message")
        self.assert_served(self.honest)
        self.assertLess(self.report()["stomp"]["messages_sent"], 100)
        for n in range(2):
            for subscription in range(500):
                message = reader.next()
                self.assertEqual((message.get("n"), message.get("subscription")), (str(n), str(subscription)), message)

    def test_many_that_read_the_largest_events_take_turns_and_none_is_cut(self):
        readers = [self.call(self.honest) for _ in range(40)]
        for reader in readers:
            self.assertEqual(self.subscribe(reader, 1)[""], "RECEIPT")
        with ThreadPoolExecutor(len(readers)) as threads:
            received = threads.map(lambda reader: [reader.next().get("n") for _ in range(3)], readers)
            self.publish_large(3, MIB)
            self.assertEqual(list(received), [["0", "1", "2"]] * len(readers))
        self.assertEqual(self.report()["stomp"]["dropped_for_memory"], 0)

    def test_connections_that_do_not_read_are_added_up_and_a_durable_one_loses_nothing(self):
        durable = {"id": 1, "destination": "/topic/big", "ack": "client", "activemq.subscriptionName": "s"}
        stalled = [self.call(self.greedy, {"client-id": f"c{n}"}) for n in range(30)]
        for caller in stalled:
            self.assertEqual(caller.request("SUBSCRIBE", durable)[""], "RECEIPT")
        bystander = self.call(self.honest)
        self.subscribe(bystander, 1)
        self.publish_large(20, 500_000)
        self.assertEqual([bystander.next().get("n") for _ in range(20)], [str(n) for n in range(20)])

        wait_until(lambda: self.report()["stomp"].get("dropped_for_memory"), "connections to be cut")
        self.assertLess(self.report()["stomp"]["held_bytes"], 32 * MIB)
        log = self.plan / "logs" / "a1.log"  # Another thread writes it, perhaps after the count has risen.
        wait_until(lambda: "stomp_connection_dropped greedy" in log.read_text(), "the cut to be logged")
        for caller in stalled:
            caller.socket.close()
        for n in 0, 29:
            resumed = self.call(self.greedy, {"client-id": f"c{n}"})
            resumed.send("SUBSCRIBE", durable)
            self.assertEqual([resumed.next().get("n") for _ in range(20)], [str(n) for n in range(20)])

    def test_half_sent_frames_are_added_up_and_whoever_is_cut_is_told_why(self):
        callers = [self.call(self.greedy) for _ in range(8)]
        for caller in callers:
            caller.socket.sendall(b"SEND\ndestination:/topic/t\n\n" + b"x" * 100_000)
        self.assert_served(self.honest)
        wait_until(lambda: self.report()["stomp"].get("dropped_for_memory"), "connections to be cut")
        replies = []
        for caller in callers:
            caller.socket.sendall(b"\0")
            replies.append(caller.request("DISCONNECT", {}))
        self.assertEqual({(reply[""], reply.get("code")) for reply in replies},
                         {("ERROR", "quota_exceeded"), ("RECEIPT", None)})

    def test_subscriptions_and_idle_connections_are_refused_beyond_the_tenants_share(self):
        refusal = self.subscribe(self.call(self.greedy), 12_000, id_bytes=500)
        self.assertEqual(refusal.get("code"), "quota_exceeded", refusal)
        self.assertIn("stomp_bytes", refusal["message"])
        wait_until(lambda: self.report()["stomp"]["held_bytes"] < MIB, "the subscriptions to go")

        greetings = [self.call(self.greedy).greeting for _ in range(200)]
        self.assertEqual(greetings[0][""], "CONNECTED")
        self.assertEqual(greetings[-1].get("code"), "quota_exceeded")
        self.assert_served(self.honest)


if __name__ == "__main__":
    unittest.main()
