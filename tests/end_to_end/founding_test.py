"""Only `weir init` founds a cluster, and `weir up` in a new folder."""

import shutil
import unittest

from harness import WEIR, stop, wait_until, weir
from secure_harness import SecureTest

HOSTS = ["127.6.0.1", "127.6.0.2", "127.6.0.3", "127.6.0.4"]


class Founding(SecureTest):
    def await_the_advice(self):
        wait_until(lambda: "weir init" in weir("status", "--server", self.brokers["a1"]["client"]).stdout, "status to name the command")

    def test_a_planned_cluster_waits_for_init_which_waits_for_every_broker(self):
        sites, plan = self.folder / "sites.toml", self.folder / "plan"
        sites.write_text(f'site = [{{name = "a", brokers = {HOSTS}}}]')
        planned = weir("plan", sites, "--out", plan, "--base-port", self.port, "--data", self.folder / "data")
        self.assertIn(f"weir init --plan {plan}", planned.stdout)
        self.assert_refused(weir("init", "--plan", self.folder / "nothing"), "nothing")
        self.assert_refused(weir("init", "--plan", plan, "--timeout", 0), "no cluster was founded: etcd does not answer")
        self.trust(plan)
        self.adopt(plan / "cluster.json")
        for host in HOSTS[:3]:
            self.spawn(WEIR, "node", "--plan", plan, "--host", host)
        self.await_the_advice()
        self.assertIn("awaiting_init", (self.folder / "processes.log").read_text())
        wait_until(lambda: "no cluster was founded: there is no reply from a4 (" in weir("init", "--plan", plan, "--timeout", 0).stderr,
                   "a4 alone to be missed")
        self.assert_refused(weir("init", "--plan", plan, "--without", "a5"), "no broker named a5")
        self.assert_refused(weir("init", "--plan", plan, *(f"--without=a{n}" for n in (2, 3, 4))), "too few brokers")
        self.assertIn("is founded", weir("init", "--plan", plan, "--without", "a4").stdout)

        self.spawn(WEIR, "node", "--plan", plan, "--host", HOSTS[3])
        self.await_health()
        subscriber = self.subscribe("a4", "desk", "n > 0")
        again = weir("init", "--plan", plan / "hosts" / HOSTS[3] / "brokers" / "a4.toml")
        self.assertEqual((again.returncode, again.stdout), (0, "The cluster exists already, so nothing was changed.\n"))
        self.publish("a1", [{"n": 1}])
        self.assertEqual(subscriber.events(1), [{"n": 1}])

    def test_up_does_not_found_a_cluster_again_whose_data_is_all_gone(self):
        self.up("--brokers", 3, "--sites", 1)
        stop(self.process)
        for process in [*self.brokers.values(), *self.etcd]:
            shutil.rmtree(process["data"])
        folder = self.folder / "cluster"
        self.spawn(WEIR, "up", "--dir", folder)
        self.await_the_advice()
        wait_until(lambda: f"weir init --plan {folder}" in (self.folder / "processes.log").read_text(), "up to name the command")
        self.assertFalse((folder / "cluster.json").exists())
        self.assert_refused(weir("rebuild-etcd", "--server", self.brokers["a1"]["client"]), "weir init")
        self.init(folder)
        wait_until((folder / "cluster.json").exists, "cluster.json")
        self.await_health()

    def test_up_founds_a_cluster_whose_first_run_failed(self):
        failed = weir("up", "--dir", self.folder / "cluster", "--base-port", self.port, "--brokers", 2, "--etcd", "false")
        self.assert_refused(failed, "before the cluster was ready")
        self.up()
        self.await_health()


if __name__ == "__main__":
    unittest.main()
