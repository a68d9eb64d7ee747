"""Starting, watching, growing and stopping a cluster."""

import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import unittest
from pathlib import Path

from harness import WEIR, WeirTest, http_get, is_listening, is_running, stop, wait_until, weir


class Up(WeirTest):
    def pids(self):
        return [process["pid"] for process in [*self.brokers.values(), *self.etcd]]

    def test_describes_its_processes_and_stops_them_all_even_a_frozen_one(self):
        self.up("--brokers", 4)
        self.assertEqual({name: broker["site"] for name, broker in self.brokers.items()},
                         {"a1": 0, "a2": 0, "b1": 1, "c1": 2})
        self.assertEqual([member["site"] for member in self.etcd], [0, 1, 2])
        self.assertTrue(all(map(is_running, self.pids())))
        os.kill(self.brokers["b1"]["pid"], signal.SIGSTOP)
        self.assertEqual(stop(self.process), 0)
        self.assertFalse(any(map(is_running, self.pids())))

    def test_its_children_die_with_it(self):
        self.up("--brokers", 2)
        self.process.kill()
        wait_until(lambda: not any(map(is_running, self.pids())), "the children to end")

    def test_a_dead_broker_is_reaped_and_left_for_its_command_to_start(self):
        self.up("--brokers", 3)
        victim = self.brokers["b1"]
        self.kill("b1")
        wait_until(lambda: not Path(f"/proc/{victim['pid']}").exists(), "b1 to be reaped")
        self.assertEqual(weir("status", "--server", self.brokers["a1"]["client"]).returncode, 1)
        again = self.spawn(*victim["command"], cwd="/")
        self.await_health()
        self.assertEqual(stop(again), 0)

    def test_brokers_answer_monitors(self):
        self.up("--brokers", 2)
        self.await_health()
        address = self.brokers["a1"]["http"]
        self.assertEqual(http_get(address, "/readyz")[0], 200)
        self.assertEqual(http_get(address, "/nothing")[0], 404)
        self.assertGreater(json.loads(http_get(address, "/status")[1])["runtime"]["bytes_read"], 0)


class Leftovers(WeirTest):
    def start_with_leftovers(self):
        """The sleep stands for a member's trial run, which has its ports and files."""
        etcd, started = self.folder / "etcd", self.folder / "started"
        etcd.write_text(f'#!/bin/sh\nsleep 600 &\necho $! >> {started}\nexec etcd "$@"\n')
        etcd.chmod(0o755)
        self.up("--brokers", 2, "--etcd", etcd)
        leftovers = [int(pid) for pid in started.read_text().split()]
        self.assertTrue(any(map(is_running, leftovers)))
        return leftovers

    def test_what_an_etcd_member_has_started_is_gone_when_up_exits(self):
        leftovers = self.start_with_leftovers()
        self.assertEqual(stop(self.process), 0)
        self.assertEqual(list(filter(is_running, leftovers)), [])

    def test_so_is_what_a_member_that_ended_earlier_had_started(self):
        leftovers = self.start_with_leftovers()
        member = os.getpgid(next(filter(is_running, leftovers)))
        os.kill(member, signal.SIGKILL)
        wait_until(lambda: not os.path.exists(f"/proc/{member}"), "weir up to reap the member")
        self.assertEqual(stop(self.process), 0)
        self.assertEqual(list(filter(is_running, leftovers)), [])


class DataFolders(WeirTest):
    def setUp(self):
        super().setUp()
        self.up("--brokers", 3, "--sites", 1)
        self.await_health()

    def command(self, name, data):
        return [data if word == self.brokers[name]["data"] else word for word in self.brokers[name]["command"]]

    def assert_refused(self, name, data, words):
        result = weir(*self.command(name, data)[1:])
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertIn(f"the data folder {data} {words}", result.stderr)

    def test_that_of_another_broker_is_refused_and_left_fit_for_its_owner(self):
        self.kill("a2")
        self.kill("a3")
        self.assert_refused("a2", self.brokers["a3"]["data"], "belongs to the broker a3")
        for name in ("a2", "a3"):
            self.spawn(*self.brokers[name]["command"])
        self.await_health()

    def test_that_of_another_broker_is_refused_though_its_label_is_damaged_or_gone(self):
        self.kill("a2")
        self.kill("a3")
        label = Path(self.brokers["a3"]["data"], "label")
        for damage in lambda: label.write_text("rubbish"), label.unlink:
            damage()
            self.assert_refused("a2", self.brokers["a3"]["data"], "belongs to the broker a3")
        for name in ("a2", "a3"):
            self.spawn(*self.brokers[name]["command"])
        self.await_health()

    def test_that_of_an_earlier_cluster_is_refused_though_its_label_is_gone(self):
        stop(self.process)
        old = Path(self.brokers["a2"]["data"]).rename(self.folder / "old")
        (old / "label").unlink()
        shutil.rmtree(self.folder / "cluster")
        self.up("--brokers", 3, "--sites", 1)
        self.kill("a2")
        self.assert_refused("a2", old, "belongs to a cluster that this etcd does not hold")

    def test_that_of_an_earlier_cluster_with_the_same_names_is_refused(self):
        stop(self.process)
        old = Path(self.brokers["a2"]["data"]).rename(self.folder / "old")
        shutil.rmtree(self.folder / "cluster")
        self.up("--brokers", 3, "--sites", 1)
        self.kill("a2")
        self.assert_refused("a2", old, "belongs to a cluster that this etcd does not hold")
        self.spawn(*self.command("a2", self.folder / "empty"))
        self.await_health()


class PlanAndNode(WeirTest):
    def plan(self, west, *options):
        inventory = self.folder / "sites.toml"
        inventory.write_text(f"""
            site = [{{name = "east", brokers = ["127.7.1.{{1..2}}"]}},
                    {{name = "west", brokers = {json.dumps(west)}}},
                    {{name = "home", brokers = ["localhost"]}}]""")
        result = weir("plan", inventory, "--out", self.folder / "plan", "--base-port", self.port, "--insecure", *options)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.adopt(self.folder / "plan" / "cluster.json")

    def start_node(self, host):
        return self.spawn(WEIR, "node", "--plan", self.folder / "plan", "--host", host, "--data", self.folder / host)

    def test_planning_again_keeps_the_base_port(self):
        # etcd's ports are given, since a plan that moves etcd is refused anyway.
        inventory, described = self.folder / "sites.toml", self.folder / "plan" / "cluster.json"
        inventory.write_text('site = [{name = "a", brokers = ["127.7.1.{1..3}"], etcd = ["127.7.1.{1..3}:2379"]}]')
        again = ["plan", inventory, "--out", self.folder / "plan", "--insecure"]
        self.assertEqual(weir(*again, "--base-port", 9000).returncode, 0)
        before = described.read_text()
        for _ in range(2):
            self.assertEqual(weir(*again).returncode, 0)
            self.assertEqual(described.read_text(), before)
        self.assertEqual(weir(*again, "--base-port", 0).returncode, 0)
        self.assertNotEqual(described.read_text(), before)

    def test_machines_start_in_any_order_and_more_can_join(self):
        self.plan(["127.7.2.1"])
        lonely = self.brokers["east-2"]  # The one with no etcd beside it.
        node = self.start_node(lonely["host"])
        wait_until(lambda: is_listening(lonely["http"]), "the first broker")
        self.assertEqual(http_get(lonely["http"], "/healthz")[0], 200)
        self.assertEqual(http_get(lonely["http"], "/readyz")[0], 503)
        refusal = weir("status", "--server", lonely["client"])
        self.assertIn("has not reached etcd", refusal.stdout + refusal.stderr)
        for host in ("localhost", "127.7.2.1", "127.7.1.1"):
            self.start_node(host)
        self.init(self.folder / "plan")
        self.await_health()
        subscriber = self.subscribe("home-1", "watcher", "n > 0")
        self.publish("east-1", [{"n": 1}])

        self.plan(["127.7.2.1", "127.7.2.2"])
        self.start_node("127.7.2.2")
        self.await_health()
        self.publish("west-2", [{"n": 2}])

        self.brokers["east-2"]["pid"] = int(Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text())
        self.kill("east-2")
        self.await_health()  # The node has started it again.
        self.publish("east-2", [{"n": 3}])
        self.assertEqual(subscriber.events(3), [{"n": 1}, {"n": 2}, {"n": 3}])

    def test_a_node_whose_stomp_port_is_taken_says_so_instead_of_restarting_for_ever(self):
        self.plan(["127.7.2.1"])
        self.enterContext(socket.create_server(("127.7.1.2", self.port + 1)))
        result = weir("node", "--plan", self.folder / "plan", "--host", "127.7.1.2", "--data", self.folder / "data")
        self.assertEqual(result.returncode, 1)
        self.assertIn(f"127.7.1.2:{self.port + 1}", result.stderr)

    def unit(self):
        """The systemd unit, with this test's paths."""
        text = (Path(__file__).resolve().parents[2] / "packaging" / "weir@.service").read_text()
        paths = {"=weir node": f"={WEIR} node", "/etc/weir": self.folder / "plan" / "hosts" / "%i", "/var/lib/weir": self.folder / "data"}
        return re.sub("|".join(paths), lambda found: str(paths[found[0]]), text)

    def test_systemd_has_no_complaint_about_the_unit(self):
        (self.folder / "weir@.service").write_text(self.unit())
        result = subprocess.run(["systemd-analyze", "verify", self.folder / "weir@127.7.1.1.service"], capture_output=True,
                                text=True)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertNotIn("weir@", result.stdout + result.stderr)  # A misspelt key is only a warning.

    def test_systemd_starts_the_unit_after_its_clock_and_disk_and_drops_no_lines(self):
        (self.folder / "weir@.service").write_text(self.unit())
        command = ["env", "SYSTEMD_LOG_LEVEL=debug", "systemd-analyze", "verify", self.folder / "weir@127.7.1.1.service"]
        as_loaded = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        for setting in "After: time-sync.target", f"RequiresMountsFor: {self.folder / 'data'}", "LogRateLimitIntervalSec: 1us":
            self.assertIn(setting, as_loaded)

    def test_the_units_command_runs_a_node_that_stops_cleanly_when_it_alone_is_signalled(self):
        self.plan(["127.7.2.1"], "--data", self.folder / "planned")
        command = re.search("^ExecStart=(.+)$", self.unit(), re.M)[1]
        nodes = [self.spawn(*shlex.split(command.replace("%i", broker["host"])), cwd="/") for broker in self.brokers.values()]
        self.init(self.folder / "plan")
        self.await_health()
        self.assertLessEqual(set(self.brokers), {folder.name for folder in (self.folder / "planned").iterdir()})
        self.assertEqual([stop(node) for node in nodes], [0] * len(nodes))
        self.assertFalse(any(is_listening(broker["client"]) for broker in self.brokers.values()))

    def test_a_host_outside_the_plan_is_refused(self):
        self.plan(["127.7.2.1"])
        result = weir("node", "--plan", self.folder / "plan", "--host", "stranger")
        self.assertEqual(result.returncode, 1)
        self.assertIn("nothing for the host 'stranger'", result.stderr)


if __name__ == "__main__":
    unittest.main()
