"""A session is created or resumed only as its client asks, and the client is told which happened."""

import json
import unittest

from harness import PATIENCE, stop, weir
from secure_harness import SecureTest
from stomp_socket import StompSocket


class OpenModes(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=3)

    def first_line(self, session, *options):
        subscriber = self.resume("a1", session, *options)
        while (line := subscriber.lines.get(timeout=PATIENCE)).get("state") == "disconnected":
            pass
        stop(subscriber.process)
        return line

    def test_weir_sub(self):
        self.assertEqual(self.first_line("desk", "--resume")["code"], "no_such_session")
        self.assertIs(self.first_line("desk", "--create")["resumed"], False)
        self.assertEqual(self.first_line("desk", "--create")["code"], "session_exists")
        self.assertIs(self.first_line("desk", "--resume")["resumed"], True)
        self.assertIs(self.first_line("desk")["resumed"], True)
        self.assertIs(self.first_line("other")["resumed"], False)
        self.assertIn("exclude each other", weir("sub", "--session", "desk", "--create", "--resume").stderr)

    def test_only_generated_names_are_temporary(self):
        self.assertEqual(self.first_line("~desk")["code"], "invalid_name")
        self.assertEqual(self.first_line("~desk", "--create")["code"], "invalid_name")
        self.assertEqual(self.first_line("~desk", "--resume")["code"], "no_such_session")
        nameless = weir("sub", "--server", self.server, "--json", "--resume", "n > 0")
        self.assertEqual(json.loads(nameless.stdout)["code"], "invalid_name")

    def test_stomp(self):
        def subscribe(**headers):
            caller = StompSocket(self, self.brokers["a1"]["stomp"], self.operator, {"client-id": "desk"})
            return caller.request("SUBSCRIBE", {"id": 1, "destination": "/topic/>", "activemq.subscriptionName": "all"} | headers)

        self.assertEqual(subscribe(open="resume")["code"], "no_such_session")
        self.assertEqual(subscribe(open="new")["code"], "invalid_request")
        self.assertEqual(subscribe(open="create")["resumed"], "false")
        self.assertEqual(subscribe(open="create")["code"], "session_exists")
        self.assertEqual(subscribe(open="resume")["resumed"], "true")
        self.assertEqual(subscribe()["resumed"], "true")

    def test_a_session_that_never_got_its_filter_is_no_stomp_subscription(self):
        for mode, header, expected in (("resume", "code", "no_such_session"), ("create", "resumed", "false"), ("either", "resumed", "false")):
            self.first_line(f"stomp:desk:{mode}")
            caller = StompSocket(self, self.brokers["a1"]["stomp"], self.operator, {"client-id": "desk"})
            reply = caller.request("SUBSCRIBE", {"id": mode, "destination": "/topic/>", "durable": "true", "open": mode})
            self.assertEqual(reply.get(header), expected)


if __name__ == "__main__":
    unittest.main()
