"""Real brokers and etcd members lose one of three sites."""

import unittest

from harness import PATIENCE, WeirTest, weir


class TwoSites(WeirTest):
    def test_a_session_gets_what_was_acknowledged_in_a_site_that_is_lost(self):
        self.up("--brokers", 6, "--set", "copies=two-sites")
        self.await_health()
        status = weir("status", "--server", self.brokers["b1"]["client"]).stdout
        self.assertIn("Losing any one site would lose nothing", status)
        absent = self.subscribe("a1", "desk", "n > 0")
        absent.process.kill()
        self.publish("a1", [{"n": 1}])

        for name, node in self.launcher.nodes.items():
            if node["site"] == 0:
                self.assertTrue(self.launcher.kill(name, limit=PATIENCE, step=0.05), f"{name} did not die")
        self.publish("b1", [{"n": 2}])
        resumed = self.resume("c1", "desk")
        self.assertEqual(resumed.events(2), [{"n": 1}, {"n": 2}])
        self.assertEqual(resumed.change("modify", 1, "n > 5"), {"type": "ack", "op": "modify", "id": 1})


if __name__ == "__main__":
    unittest.main()
