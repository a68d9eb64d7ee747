"""Real brokers and etcd members lose one of three sites."""

import json
import os
import signal
import unittest

from harness import PATIENCE, WeirTest, weir


class SiteTest(WeirTest):
    def lose_first_site(self):
        lost = {name: node for name, node in self.launcher.nodes.items() if node["site"] == 0}
        for node in lost.values():  # Or the logs of the first would have left the site before the last died.
            os.kill(node["pid"], signal.SIGSTOP)
        for name in lost:
            self.assertTrue(self.launcher.kill(name, limit=PATIENCE, step=0.05), f"{name} did not die")


class OneSite(SiteTest):
    def test_one_command_gives_a_site_up_and_other_sessions_go_on_beyond_the_gap(self):
        self.up("--brokers", 6)
        self.await_health()
        server = ("--server", self.brokers["b1"]["client"])
        self.assertIn("a1 of site 0 is running", weir("recover", "--site", 0, *server).stderr)
        running = self.subscribe("b1", "desk", "n > 0")

        self.lose_first_site()
        print(json.dumps({"op": "subscribe", "id": 2, "filter": "n < 0"}), file=running.process.stdin, flush=True)
        while (line := running.lines.get(timeout=PATIENCE)).get("state") != "waiting":
            self.assertEqual(line["type"], "status")
        self.assertIn("stream-0", line["reason"])
        self.assertIn("weir recover --site a", weir("status", *server).stdout)

        result = weir("recover", "--site", 0, *server)
        self.assertIn("Site 0 is given up", result.stdout, result.stderr)
        ending = running.next()
        self.assertEqual(ending["code"], "data_lost")
        self.assertIn("the publishers of stream-0", ending["message"])
        resumed = self.resume("b1", "desk", "--accept-gap")
        self.publish("c1", [{"n": 1}])
        self.assertEqual(resumed.events(1), [{"n": 1}])


class TwoSites(SiteTest):
    def test_a_session_gets_what_was_acknowledged_in_a_site_that_is_lost(self):
        self.up("--brokers", 6, "--set", "copies=two-sites")
        self.await_health()
        status = weir("status", "--server", self.brokers["b1"]["client"]).stdout
        self.assertIn("Losing any one site would lose nothing", status)
        absent = self.subscribe("a1", "desk", "n > 0")
        absent.process.kill()
        self.publish("a1", [{"n": 1}])

        self.lose_first_site()
        self.publish("b1", [{"n": 2}])
        resumed = self.resume("c1", "desk")
        self.assertEqual(resumed.events(2), [{"n": 1}, {"n": 2}])
        self.assertEqual(resumed.change("modify", 1, "n > 5"), {"type": "ack", "op": "modify", "id": 1})


if __name__ == "__main__":
    unittest.main()
