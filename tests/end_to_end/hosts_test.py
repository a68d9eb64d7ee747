"""Several brokers to a host, and a folder of the plan for each host."""

import json
import shutil
import unittest
from pathlib import Path

from harness import WEIR, is_listening, is_running, stop, wait_until, weir
from secure_harness import SecureTest

HOSTS = ["127.9.0.1", "127.9.0.2", "127.9.0.3"]


class HostsTest(SecureTest):
    def make_plan(self, brokers, more=""):
        """One site. Returns what `weir plan` printed."""
        sites, plan = self.folder / "sites.toml", self.folder / "plan"
        sites.write_text(f'site = [{{name = "a", brokers = {json.dumps(brokers)}}}]\n{more}')
        result = weir("plan", sites, "--out", plan, "--base-port", self.port)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.trust(plan)
        self.adopt(plan / "cluster.json")
        return result.stdout + result.stderr

    def start_node(self, host, plan=None):
        return self.spawn(WEIR, "node", "--plan", plan or self.plan, "--host", host, "--data", self.folder / "data" / host)

    def status(self, via):
        result = weir("status", "--server", self.brokers[via]["client"], "--json")
        return result.returncode, json.loads(result.stdout)


class Moving(HostsTest):
    def test_a_broker_that_moves_within_its_machine_confirms_a_revocation_once_that_is_recorded(self):
        before, after = "127.9.0.4", "127.9.0.5"
        self.make_plan([*HOSTS, f"{before}:{self.port + 6}"])
        nodes = [self.start_node(host) for host in [*HOSTS, before]]
        self.init(self.plan)
        self.await_health()
        self.server = self.brokers["a1"]["client"]
        self.tenant("add", "acme")
        stop(nodes[-1])

        self.make_plan([*HOSTS, f"{after}:{self.port + 6}"])
        (self.folder / "data" / before).rename(self.folder / "data" / after)
        config = next((self.plan / "hosts" / after).rglob("a4.toml"))
        config.write_text(config.read_text().replace(f'listen = "{after}"', 'listen = "0.0.0.0"'))
        self.start_node(after)
        self.await_health()
        self.assertTrue(is_listening(f"{before}:{self.port + 6}"))
        self.assert_refused(weir("tenant", "revoke", "acme", "--server", self.server), "weir drain a4 --stopped")
        self.assertIn(f"the former a4 at {before}", weir("drain", "a4", "--stopped", "--server", self.server).stdout)
        self.assertIn("in force at every broker", self.tenant("revoke", "acme"))


class Placement(HostsTest):
    def pairs(self, via):
        """For each log that is in sync, the hosts of its two copies."""
        return {log["log"]: {broker["client"].split(":")[0], self.brokers[log["partner"]]["host"]}
                for broker in self.status(via)[1]["brokers"] for log in (broker["report"] or {}).get("logs", [])
                if log["role"] == "primary" and log["in_sync"]}

    def test_one_of_three_hosts_of_four_brokers_is_lost_with_its_disks(self):
        # A test has only twenty ports, so the brokers of a host have theirs closer together than usual.
        brokers = [f"{host}:{self.port + offset}" for host in HOSTS for offset in (0, 6, 10, 14)]
        self.assertNotIn("warning", self.make_plan(brokers))
        nodes = [self.start_node(host) for host in HOSTS]
        self.init(self.plan)
        self.await_health()
        logs = self.status("a5")[1]["logs"]
        self.assertEqual([log for log, hosts in self.pairs("a5").items() if len(hosts) == 1], [])

        doomed = ["a1", "a2", "a3", "a4"]
        for name in doomed:
            stop(self.subscribe(name, f"desk-{name}", "n > 0").process)
        for number, name in enumerate(doomed, 1):
            self.publish(name, [{"n": number}], name=f"feed-{name}")
        self.await_health()
        children = Path(f"/proc/{nodes[0].pid}/task/{nodes[0].pid}/children").read_text().split()
        nodes[0].kill()
        wait_until(lambda: not any(map(is_running, children)), "the host's processes to die")
        shutil.rmtree(self.folder / "data" / HOSTS[0])

        wait_until(lambda: list(self.pairs("a5").values()) == [set(HOSTS[1:])] * logs, "copies on both other hosts")
        self.publish("a9", [{"n": 5}], name="feed-a1")
        for name in doomed:
            events = self.resume("a5", f"desk-{name}").events(5)
            self.assertEqual(sorted(event["n"] for event in events), [1, 2, 3, 4, 5])

        self.start_node(HOSTS[0])  # Its etcd member is empty too.
        self.await_health()
        wait_until(lambda: "etcd_rejoined" in (self.folder / "processes.log").read_text(), "the etcd member to rejoin")
        self.assertEqual([log for log, hosts in self.pairs("a5").items() if len(hosts) == 1], [])

    def test_a_single_host_is_healthy_with_a_warning(self):
        machine = f'machine = [{{name = "box", addresses = {json.dumps(HOSTS[:2])}}}]'
        self.assertIn("cannot be kept apart", self.make_plan(HOSTS[:2], machine))
        self.start_node("box")
        self.init(self.plan)
        self.await_health()
        self.assertIn("every broker in service is on the host box", " ".join(self.status("a2")[1]["warnings"]))

    def test_status_fails_while_copies_share_a_host_although_there_is_another(self):
        self.make_plan([HOSTS[0], HOSTS[0], HOSTS[1]])
        self.start_node(HOSTS[0])
        other = self.start_node(HOSTS[1])  # No cluster is founded without it.
        self.init(self.plan)
        self.await_health()
        stop(other)
        asked = lambda: weir("status", "--server", self.brokers["a1"]["client"], "--json").stdout
        wait_until(lambda: f"losing the host {HOSTS[0]} would be unsafe" in asked(), "status to name the host")
        self.start_node(HOSTS[1])
        self.await_health()
        self.assertEqual([log for log, hosts in self.pairs("a1").items() if len(hosts) == 1], [])


class Folders(HostsTest):
    def install(self, host):
        """Copies the host's folder as an operator would, and returns the copy."""
        return shutil.copytree(self.plan / "hosts" / host, self.folder / "etc" / host, dirs_exist_ok=True)

    def test_each_has_the_keys_of_its_own_processes_and_no_other_secret(self):
        self.make_plan([*HOSTS, HOSTS[0]])
        for host in HOSTS:
            files = [file for file in (self.plan / "hosts" / host).rglob("*") if file.is_file()]
            own = [process["name"] for process in [*self.brokers.values(), *self.etcd] if process["host"] == host]
            self.assertEqual({file.stem for file in files if "PRIVATE KEY" in file.read_text()}, set(own))
            self.assertFalse([file for file in files if self.operator.partition(".")[2] in file.read_text()])
        refusal = weir("node", "--plan", self.install(HOSTS[0]), "--host", HOSTS[1])
        self.assert_refused(refusal, f"is for '{HOSTS[0]}'")

    def test_hosts_run_from_their_own_folders_through_growth_and_renewal(self):
        self.make_plan(HOSTS)
        folders = [self.install(host) for host in HOSTS]
        hidden = (self.plan / "hosts").rename(self.folder / "hidden")
        nodes = [self.start_node(host, folder) for host, folder in zip(HOSTS, folders)]
        self.init(folders[1])
        self.await_health()
        subscriber = self.subscribe("a1", "desk", "n > 0")

        hidden.rename(self.plan / "hosts")
        self.make_plan([*HOSTS, "127.9.0.4"])
        self.start_node("127.9.0.4", self.install("127.9.0.4"))
        self.await_health()
        self.publish("a4", [{"n": 1}])

        old = (folders[0] / "tls" / "a1.pem").read_text()
        self.assertNotEqual((self.install(HOSTS[0]) / "tls" / "a1.pem").read_text(), old)
        stop(nodes[0])
        self.start_node(HOSTS[0], folders[0])
        self.await_health()
        self.publish("a1", [{"n": 2}])
        self.assertEqual(subscriber.events(2), [{"n": 1}, {"n": 2}])


if __name__ == "__main__":
    unittest.main()
