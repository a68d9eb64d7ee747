"""Real brokers and etcd members lose one of three sites."""

import unittest

from harness import WeirTest, weir


class TwoSites(WeirTest):
    def test_a_session_gets_what_was_acknowledged_in_a_site_that_is_lost(self):
        self.up("--brokers", 6, "--set", "copies=two-sites")
        self.await_health()
        status = weir("status", "--server", self.brokers["b1"]["client"]).stdout
        self.assertIn("Losing any one site would lose nothing", status)
        absent = self.subscribe("a1", "desk", "n > 0")
        absent.process.kill()
        self.publish("a1", [{"n": 1}])

        for name in ("a1", "a2", "etcd1"):
            self.kill(name)
        self.publish("b1", [{"n": 2}])
        resumed = self.resume("c1", "desk")
        self.assertEqual([event["attrs"]["n"] for event in resumed.events(2)], [1, 2])
        self.assertEqual(resumed.change("modify", 1, "n > 5"), {"type": "ack", "op": "modify", "id": 1})


if __name__ == "__main__":
    unittest.main()
