"""Real brokers and etcd members lose one of three sites."""

import json
import os
import signal
import subprocess
import unittest

from harness import PATIENCE, WEIR, WeirTest, poll, stop, wait_until, weir


class SiteTest(WeirTest):
    def lose_first_site(self):
        lost = {name: node for name, node in self.launcher.nodes.items() if node["site"] == 0}
        for node in lost.values():  # Or the logs of the first would have left the site before the last died.
            os.kill(node["pid"], signal.SIGSTOP)
        for name in lost:
            self.assertTrue(self.launcher.kill(name, limit=PATIENCE, step=0.05), f"{name} did not die")

    def logs_of(self, server, *names):
        """The logs in which those brokers have a role."""
        return [log["log"] for broker in json.loads(weir("status", "--json", *server).stdout)["brokers"]
                if broker["name"] in names and broker["up"] for log in broker["report"]["logs"] if log["role"] in ("primary", "backup")]


class OneSite(SiteTest):
    def test_one_command_gives_a_site_up_and_other_sessions_go_on_beyond_the_gap(self):
        self.up("--brokers", 6)
        self.await_logs_at_home()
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
        # The site had two streams. Until the edges have heard of both, which a change shows, the second is a gap of its own.
        for edge in "b1", "b2":
            self.assertEqual(self.resume(edge, f"beside-{edge}", "--create").change("subscribe", 1, "n < 0")["type"], "ack")
        resumed = self.resume("b1", "desk", "--accept-gap")
        self.publish("c1", [{"n": 1}])
        self.assertEqual(resumed.events(1), [{"n": 1}])

    def test_the_command_waits_out_the_lease_of_a_site_that_is_silent(self):
        self.up("--brokers", 6)
        self.await_logs_at_home()
        self.addCleanup(self.lose_first_site)
        for name in ("a1", "a2"):
            os.kill(self.brokers[name]["pid"], signal.SIGSTOP)
        command, results = [WEIR, "recover", "--site", "0", "--server", self.brokers["b1"]["client"]], []

        def has_begun():
            results.append(subprocess.run(command, capture_output=True, text=True, timeout=4 * PATIENCE, check=False))
            return "still hears site" not in results[-1].stderr

        wait_until(has_begun, "the others to miss the site")
        self.assertIn("Site 0 is given up", results[-1].stdout, results[-1].stderr)
        self.assertIn("take 40 s to stop", results[-1].stderr)

    def test_giving_one_site_up_leaves_the_logs_of_another_that_is_away(self):
        self.up("--brokers", 6)
        self.await_health()
        server = ("--server", self.brokers["a1"]["client"])
        away = ["b1", "b2", "c1", "c2"]
        wait_until(lambda: not any(log.startswith("sessions-b") for log in self.logs_of(server, "a1", "a2", "c1", "c2")),
                   "the groups to be at home")
        for name in away:
            os.kill(self.brokers[name]["pid"], signal.SIGSTOP)
        for name in away:
            self.kill(name)
        self.assertEqual(weir("rebuild-etcd", *server, *(f"--without={name}" for name in away)).returncode, 0)
        self.assertNotIn("sessions-b", weir("recover", "--site", "c", *server).stderr)
        self.assertEqual([log for log in self.logs_of(server, "a1", "a2") if log.startswith("sessions-b")], [])

    def test_a_dead_broker_that_holds_nothing_can_be_retired_while_a_site_is_down(self):
        self.up("--brokers", 9)
        self.await_health()
        server = ("--server", self.brokers["c1"]["client"])
        self.assertEqual(weir("drain", "b3", *server).returncode, 0)
        self.kill("b3")
        self.lose_first_site()
        wait_until(lambda: weir("drain", "b3", "--retire", "--timeout", 5, *server).returncode == 0, "b3 to be retired")

    def test_a_drained_brokers_session_takes_a_new_process_while_another_site_is_down(self):
        self.up("--brokers", 9)
        self.await_health()
        stop(self.subscribe("b1", "desk", "n > 0").process)
        self.lose_first_site()
        server = ("--server", self.brokers["b2"]["client"])
        weir("drain", "b1", "--timeout", 0, *server)
        wait_until(lambda: not self.logs_of(server, "b1"), "the logs to move")
        desk = self.resume("b2", "desk")
        self.publish("b2", [{"n": 1}])
        self.assertTrue(poll(lambda: any(line["type"] == "event" for line in list(desk.lines.queue)), 10, 0.1))


class TwoSites(SiteTest):
    def test_a_session_gets_what_was_acknowledged_in_a_site_that_is_lost(self):
        self.up("--brokers", 6, "--set", "copies=two-sites")
        self.await_health()
        wait_until(lambda: "Losing any one site would lose nothing" in weir("status", "--server", self.brokers["b1"]["client"]).stdout,
                   "status to promise that, which it does only while all is well")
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
