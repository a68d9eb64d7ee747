"""What `weir recover` tells the operator when its orders are not needed, or cannot be given."""

import json
import os
import signal
import subprocess
import unittest

from harness import PATIENCE, WEIR, stop, wait_until, weir
from secure_harness import SecureTest


class Recover(SecureTest):
    def test_all_succeeds_if_a_log_goes_on_by_itself_meanwhile(self) -> None:
        def are_groups_recovered() -> bool:
            """Of the eight orders that are under way at once, only the stream's must wait for a lease to end."""
            brokers = json.loads(weir("status", "--json", *server).stdout or "{}").get("brokers", [])
            copies = [copy for broker in brokers if broker["up"] for copy in broker["report"]["logs"]]
            return sum(copy["log"].startswith("sessions-a") and copy["role"] == "primary" for copy in copies) >= 7

        self.up("--brokers", 6, "--streams", 1)
        self.await_health()
        server = ("--server", self.brokers["b1"]["client"])
        holders = [self.brokers[name]["pid"] for name in ("a1", "a2")]
        try:
            for pid in holders:
                os.kill(pid, signal.SIGSTOP)
            command = self.spawn(WEIR, "recover", "--all", "--empty", *server, stderr=subprocess.PIPE)
            wait_until(are_groups_recovered, "the session groups")
        finally:
            for pid in holders:
                os.kill(pid, signal.SIGCONT)
        _, errors = command.communicate(timeout=PATIENCE)
        self.assertEqual(command.returncode, 0, errors)

    def test_site_names_the_way_past_secure_brokers_that_admit_nobody(self) -> None:
        self.up_secure(4, 2)
        self.await_health()
        self.assertEqual(stop(self.process), 0)
        for name in self.launcher.nodes.keys() - {"b1", "b2"}:
            self.launcher.start(name)
        give_up = ("recover", "--site", "b", "--server", self.server)
        self.assert_refused(weir(*give_up), "weir rebuild-etcd --plan DIR")
        rebuilt = weir("rebuild-etcd", "--plan", self.plan, "--without", "b1", "--without", "b2")
        self.assertEqual(rebuilt.returncode, 0, rebuilt.stderr)
        wait_until(lambda: "Site b is given up" in weir(*give_up).stdout, "the site to be given up")


if __name__ == "__main__":
    unittest.main()
