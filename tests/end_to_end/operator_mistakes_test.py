"""The operator's commands and the brokers' advice lose nothing that could have been kept."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import time
import unittest
from pathlib import Path

from etcd_harness import ALL, EtcdTest
from harness import PATIENCE, WEIR, Subscriber, WeirTest, is_healthy, stop, wait_until, weir
from secure_harness import SecureTest


class DeletingASession(SecureTest):
    def test_the_command_does_not_fail_while_its_deletion_may_yet_be_saved(self):
        self.up_secure(2, 1)
        self.await_health()
        stop(self.listen(self.tenant("add", "acme"), "desk").process)
        os.kill(self.brokers["a2"]["pid"], signal.SIGSTOP)
        command = self.spawn(WEIR, "session", "delete", "acme/desk", "--server", self.brokers["a1"]["client"])
        log = self.folder / "processes.log"
        wait_until(lambda: command.poll() is not None or "may yet take effect" in log.read_text(), "the command to speak")
        os.kill(self.brokers["a2"]["pid"], signal.SIGCONT)
        self.assertEqual(command.wait(PATIENCE), 0)

    def test_the_command_calls_again_if_its_server_hangs_up(self):
        listener = self.enterContext(socket.create_server(("127.0.0.1", self.port)))
        listener.settimeout(PATIENCE)
        self.spawn(WEIR, "session", "delete", "desk", "--server", f"127.0.0.1:{self.port}")
        for _ in range(2):
            listener.accept()[0].close()

    def test_a_monitor_is_not_told_that_a_listed_session_is_absent(self):
        self.up_secure(2, 1)
        self.await_health()
        self.listen(self.tenant("add", "acme"), "desk")
        monitor = self.tenant("add", "watcher", "--rights", "monitor,subscribe")
        for verb in "show", "delete":
            self.assert_refused(weir("session", verb, "acme/desk", "--server", self.server, "--credential", monitor), "administer")


class Explaining(SecureTest):
    def test_a_publishers_key_and_sequence_are_judged_and_a_tenant_is_not_misled(self):
        self.up_secure(2, 1)
        acme = self.tenant("add", "acme", "--rights", "publish,subscribe")
        desk = self.listen(acme, "desk")
        feed = self.spawn(WEIR, "pub", "--server", self.server, "--credential", acme, "--name", "feed", "--key", "k", "--sequence", "s",
                          stdin=subprocess.PIPE)
        print('{"k": 1, "s": 1}', file=self.enterContext(feed.stdin), flush=True)
        desk.events(1)

        def explain(event):
            return weir("explain", "--server", self.server, "--session", "acme/desk", "--publisher", "acme/feed", event).stdout

        self.assertIn("would be delivered", explain('{"k": 1, "s": 2}'))
        for event in '{"k": 1}', '{"s": 2}', '{"k": 1, "s": 1}':
            with self.subTest(event):
                self.assertIn("would be refused", explain(event))
        self.assert_refused(weir("explain", "--server", self.server, "--credential", acme, "--session", "desk", "--publisher", "feed", "{}"), "administer")
        self.tenant("set", "acme", "--rights", "subscribe")
        self.assertIn("the tenant may not publish", explain('{"k": 1, "s": 2}'))


class RecoveringAll(WeirTest):
    def test_a_log_that_lacks_one_damaged_entry_is_not_started_afresh(self):
        self.up("--brokers", 2, "--sites", 1, "--streams", 1)
        self.await_health()
        stop(self.subscribe("a1", "away", "n >= 0").process)
        for n in range(5):
            self.publish("a1", [{"n": n, "$payload": "MARKMARK" if n == 1 else "x"}])
        stop(self.process)
        for broker in self.brokers.values():
            for file in Path(broker["data"]).glob("*.segment"):
                file.write_bytes(file.read_bytes().replace(b"MARKMARK", b"uARKMARK"))
        for name in self.launcher.nodes:
            self.launcher.start(name)
        server = self.brokers["a1"]["client"]
        wait_until(lambda: "Recovering stream-0" in weir("recover", "--all", "--server", server).stdout, "the recovery")
        self.await_health()


class Lag(WeirTest):
    def test_a_sessions_lag_outlasts_a_restart_of_its_broker(self):
        def lag_ms():
            listed = weir("session", "list", "--json", "--server", self.brokers["a1"]["client"]).stdout
            return json.loads(listed or "{}").get("lag_ms", 0)

        self.up("--brokers", 2, "--sites", 1)
        stop(self.subscribe("a1", "away", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        wait_until(lambda: lag_ms() > 5000, "the lag to grow")
        began = time.monotonic()
        stop(self.process)
        self.up("--brokers", 2, "--sites", 1)
        self.await_health()
        wait_until(lambda: 4000 + 1000 * (time.monotonic() - began) < lag_ms(), "the lag to include the time before the restart")


class ARestoreDrill(EtcdTest):
    def test_a_copy_of_a_members_data_does_not_start_at_another_address(self):
        self.found()
        self.crash(*ALL)
        shutil.rmtree(self.folder / "plan")
        self.hosts = ["127.8.1.{1..3}"]
        self.plan()
        self.start(*ALL)
        wait_until(lambda: any("its data is that of the member at 127.8.0." in self.output(name) for name in ALL), "a refusal")


class NewMachines(WeirTest):
    def start_on(self, hosts, plan, etcd=("127.6.0.9",), program=WEIR, options=(), first=0, data="data"):
        (self.folder / "sites.toml").write_text(f'site = [{{name = "a", brokers = {hosts}, etcd = {list(etcd)}}}]')
        result = weir("plan", self.folder / "sites.toml", "--out", plan, "--base-port", self.port, "--data", self.folder / data, "--insecure", *options)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.adopt(plan / "cluster.json")
        return [self.spawn(program, "node", "--plan", plan, "--host", host) for host in hosts[first:]]

    def test_replaced_brokers_advise_keeping_their_folders_and_those_bring_a_log_back(self):
        old_plan, new_plan, data, kept = (self.folder / name for name in ("old", "new", "data", "kept"))
        old_hosts, new_hosts = ["127.6.0.1", "127.6.0.2"], ["127.6.1.1", "127.6.1.2"]
        nodes = self.start_on(old_hosts, old_plan)
        self.spawn(WEIR, "node", "--plan", old_plan, "--host", "127.6.0.9")
        self.init(old_plan)
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        old_command = [word.replace(str(data), str(kept)) for word in self.brokers["a1"]["command"]]
        kept.mkdir()
        for node, name in zip(nodes, self.brokers):
            stop(node)
            (data / name).rename(kept / name)
        shutil.copytree(old_plan / "private", new_plan / "private")
        nodes = self.start_on(new_hosts, new_plan)
        server = self.brokers["a1"]["client"]
        wait_until(lambda: all(host in weir("status", "--json", "--server", server).stdout for host in new_hosts), "the replacements")

        self.spawn(*old_command).wait(PATIENCE)
        self.assertIn("give it a copy of this folder, and run weir restore --moved there", (self.folder / "processes.log").read_text())
        self.assertFalse(is_healthy(WEIR, server, PATIENCE))
        for node, name, host in zip(nodes, self.brokers, new_hosts):
            stop(node)
            shutil.rmtree(data / name)
            shutil.copytree(kept / name, data / name)
            self.assertEqual(weir("restore", "--plan", new_plan, "--host", host, "--moved").returncode, 0)
        self.start_on(new_hosts, new_plan)
        self.await_health()
        self.assertEqual(self.resume("a1", "desk").events(1), [{"n": 1}])

    def test_a_node_restarts_its_own_version_after_the_file_was_replaced(self):
        program, later = shutil.copy(WEIR, self.folder / "weir"), self.folder / "later"
        host, plan = "127.6.0.1", self.folder / "plan"
        node, _ = self.start_on([host, "127.6.0.2"], plan, etcd=["127.6.0.2"], program=program)
        self.init(plan)
        os.replace(shutil.copy("/bin/false", later), program)
        children = Path(f"/proc/{node.pid}/task/{node.pid}/children")
        first = children.read_text()
        os.kill(int(first), signal.SIGKILL)
        wait_until(lambda: children.read_text() != first, "the broker to die")
        self.await_health()
        self.assertEqual(Path(f"/proc/{int(children.read_text())}/comm").read_text(), "weir\n")

    def test_a_broker_that_restarts_as_another_joins_gives_it_sessions(self):
        plan, hosts = self.folder / "plan", ["127.6.0.1", "127.6.0.2"]
        nodes = self.start_on(hosts, plan, etcd=hosts[1:], options=["--set", "session_imbalance=1"])
        self.init(plan)
        self.await_health()
        for number in range(10):
            stop(self.subscribe("a1", f"desk-{number}", "n > 0").process)
        stop(nodes[0])
        nodes[0] = self.start_on(hosts + ["127.6.0.3"], plan, etcd=hosts[1:], first=2)[0]
        wait_until(lambda: "a3" in weir("status", "--server", self.brokers["a2"]["client"]).stdout, "the newcomer")
        for node in nodes:
            stop(node)
        self.start_on(hosts + ["127.6.0.3"], plan, etcd=hosts[1:])
        wait_until(lambda: "group_given_away" in (self.folder / "processes.log").read_text(), "a group to be given")

    def test_status_fails_if_etcd_needs_one_host_of_three(self):
        hosts, plan = ["127.6.0.1", "127.6.0.2", "127.6.0.3"], self.folder / "plan"
        self.start_on(hosts, plan, etcd=[hosts[0], f"{hosts[0]}:{self.port + 10}", hosts[1]])
        self.init(plan)

        def problems():
            return json.loads(weir("status", "--json", "--server", self.brokers["a1"]["client"]).stdout)["problems"]
        wait_until(lambda: "a1: etcd has no majority without the host 127.6.0.1" in problems(), "the risk")

    def test_a_backup_starts_on_machines_with_new_addresses_and_leaves_the_original_alone(self):
        old_plan, old_hosts, copy = self.folder / "old", ["127.6.0.1", "127.6.0.2"], self.folder / "copy"
        nodes = self.start_on(old_hosts, old_plan, etcd=["127.6.0.1"])
        self.init(old_plan)
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        for node in nodes:
            stop(node)
        for name in self.brokers:
            shutil.copytree(self.folder / "data" / name, copy / name)
        self.start_on(old_hosts, old_plan, etcd=["127.6.0.1"])
        self.await_health()

        self.start_on(["127.6.1.1", "127.6.1.2"], self.folder / "new", etcd=["127.6.1.1"], data="copy")
        for plan in self.folder / "new", old_plan:
            self.adopt(plan / "cluster.json")
            self.await_health()
            self.assertEqual(self.resume("a1", "desk").events(1), [{"n": 1}])

    def test_all_does_not_advise_empty_for_a_copy_that_only_waits_for_an_order(self):
        hosts, plan = ["127.6.0.1", "127.6.0.2"], self.folder / "plan"
        nodes = self.start_on(hosts, plan)
        self.spawn(WEIR, "node", "--plan", plan, "--host", "127.6.0.9")
        self.init(plan)
        self.await_health()
        self.back_up(nodes)
        nodes = self.start_on(hosts, plan)
        self.await_health()
        self.publish("a1", [{"n": 1}])
        for node in nodes:
            stop(node)

        for name in self.brokers:
            shutil.rmtree(self.folder / "data" / name)
            (self.folder / "copy" / name).rename(self.folder / "data" / name)
        self.start_on(["127.6.1.1", "127.6.1.2"], plan)
        outcomes = []

        def names_the_order():
            outcomes.append(weir("recover", "--all", "--json", "--server", self.brokers["a1"]["client"]))
            return "--stopped" in outcomes[-1].stdout + outcomes[-1].stderr

        wait_until(names_the_order, "the advice")
        self.assertIn("--stopped", outcomes[-1].stdout)
        self.assertNotIn("--empty", outcomes[-1].stdout)

    def test_such_a_copy_never_calls_the_address_of_a_retired_broker(self):
        old_plan = self.folder / "old"
        nodes = self.start_on([f"127.6.0.{n}" for n in range(1, 5)], old_plan, etcd=["127.6.0.1"])
        self.init(old_plan)
        self.await_health()
        self.assertEqual(weir("drain", "a4", "--retire", "--server", self.brokers["a1"]["client"]).returncode, 0)
        for node in nodes:
            stop(node)
        for name in self.brokers:
            shutil.copytree(self.folder / "data" / name, self.folder / "copy" / name)
        host, port = self.brokers["a4"]["peer"].split(":")
        original = self.enterContext(socket.create_server((host, int(port))))

        self.start_on([f"127.6.1.{n}" for n in range(1, 4)], self.folder / "new", etcd=["127.6.1.1"], data="copy")
        self.await_health()
        weir("drain", "a4", "--undo", "--server", self.brokers["a1"]["client"])  # Now the others have reason to call it.
        self.publish("a1", [{"n": 1}])
        self.assertEqual(select.select([original], [], [], 5)[0], [])

    def test_nor_does_it_send_clients_or_commands_to_that_broker(self):
        nodes = self.start_on([f"127.6.0.{n}" for n in range(1, 5)], self.folder / "old", etcd=["127.6.0.1"])
        self.init(self.folder / "old")
        self.await_health()
        self.assertEqual(weir("drain", "a4", "--retire", "--server", self.brokers["a1"]["client"]).returncode, 0)
        self.back_up(nodes)
        host, port = self.brokers["a4"]["client"].split(":")
        original = self.enterContext(socket.create_server((host, int(port))))

        self.start_on([f"127.6.1.{n}" for n in range(1, 4)], self.folder / "new", etcd=["127.6.1.1"], data="copy")
        self.await_health()
        server = self.brokers["a1"]["client"]
        weir("drain", "a4", "--undo", "--server", server)
        listed = json.loads(weir("status", "--json", "--server", server).stdout)["brokers"][3]
        self.assertEqual([listed[field] for field in ("name", "retired", "up", "client", "http")], ["a4", False, False, "", ""])
        self.assertEqual(select.select([original], [], [], 0)[0], [])

    def test_clients_that_come_back_from_such_a_copy_stop_nobody_in_the_original(self):
        old_hosts, old_plan = ["127.6.0.1", "127.6.0.2"], self.folder / "old"
        nodes = self.start_on(old_hosts, old_plan, etcd=old_hosts[:1])
        self.init(old_plan)
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.publish("a1", [{"n": 0}])
        self.back_up(nodes)
        node = self.start_on(old_hosts, old_plan, etcd=old_hosts[:1])[1]
        self.await_health()
        original, live = self.brokers["a2"]["client"], self.resume("a1", "desk")
        self.publish("a1", [{"n": 1}], name="live")
        self.assertEqual(live.events(1), [{"n": 1}])

        copy = self.start_on(["127.6.1.1", "127.6.1.2"], self.folder / "new", etcd=["127.6.1.1"], data="copy")
        self.await_health()
        self.assertEqual(self.resume("a1", "desk").next().get("code"), "data_lost")
        # The clients know both clusters, and must not reach the original yet.
        paused = int(Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text())
        os.kill(paused, signal.SIGSTOP)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        both = "--server", f"{self.brokers['a1']['client']},{original}", "--json"
        desk = Subscriber(self.spawn(WEIR, "sub", *both, "--session", "desk", "--accept-gap", "--stdin", **pipes))
        feed = Subscriber(self.spawn(WEIR, "pub", *both, "--name", "feed", **pipes))
        for client in desk, feed:
            self.addCleanup(client.process.stdin.close)
        self.assertEqual(desk.change("modify", 1, "n = 2")["type"], "ack")
        print('{"n": 2}', file=feed.process.stdin, flush=True)
        self.assertEqual((feed.next()["type"], desk.events(1)), ("ack", [{"n": 2}]))
        os.kill(paused, signal.SIGCONT)
        for node in copy:
            stop(node)
        self.assertEqual([client.next().get("code") for client in (desk, feed)], ["data_lost"] * 2)

        self.adopt(old_plan / "cluster.json")
        self.publish("a1", [{"n": 3}], name="live")
        self.assertEqual(live.events(1), [{"n": 3}])
        self.subscribe("a1", "new", "n > 0")

    def test_nor_if_the_original_has_restarted_since(self):
        old_hosts, old_plan = ["127.6.0.1", "127.6.0.2"], self.folder / "old"
        nodes = self.start_on(old_hosts, old_plan, etcd=old_hosts[:1])
        self.init(old_plan)
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        original = self.brokers["a1"]["client"]
        self.back_up(nodes)

        copy = self.start_on(["127.6.1.1", "127.6.1.2"], self.folder / "new", etcd=["127.6.1.1"], data="copy")
        self.await_health()
        feed = Subscriber(self.spawn(WEIR, "pub", "--server", f"{self.brokers['a1']['client']},{original}", "--json", "--name", "feed",
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(feed.process.stdin.close)
        print('{"n": -1}', file=feed.process.stdin, flush=True)
        self.assertEqual(feed.next()["type"], "ack")
        for node in copy:
            stop(node)
        self.start_on(old_hosts, old_plan, etcd=old_hosts[:1])
        self.assertEqual(feed.next().get("code"), "data_lost")

        self.publish("a1", [{"n": 2}], name="live")
        self.assertEqual(self.resume("a1", "desk").events(2), [{"n": 1}, {"n": 2}])

    def check_a_drill_beside_the_original(self, put_in_place, has_address=True):
        """etcd has one member, which would start anywhere. Its data would send the copy's brokers to replace the original's."""
        old_hosts, old_plan = ["127.6.0.1", "127.6.0.2"], self.folder / "old"
        new_hosts, new_plan = ["127.6.1.1", "127.6.1.2"], self.folder / "new"
        nodes = self.start_on(old_hosts, old_plan, etcd=old_hosts[:1])
        self.init(old_plan)
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        for node in nodes:
            stop(node)
        backup = shutil.copytree(self.folder / "data", self.folder / "backup")
        if not has_address:  # Earlier releases recorded none.
            (backup / "etcd-1" / "address").unlink(missing_ok=True)
        self.start_on(old_hosts, old_plan, etcd=old_hosts[:1])
        self.await_health()

        self.start_on(new_hosts, new_plan, etcd=new_hosts[:1], data="copy", first=len(new_hosts))
        put_in_place(backup, [("restore", "--plan", new_plan, "--host", host, "--drill") for host in new_hosts])
        self.start_on(new_hosts, new_plan, etcd=new_hosts[:1], data="copy")
        self.await_health()
        self.assertEqual(self.resume("a1", "desk").next().get("code"), "data_lost")
        self.assertNotIn("broker_replaced", (self.folder / "processes.log").read_text())
        self.adopt(old_plan / "cluster.json")
        self.publish("a1", [{"n": 1}])
        self.assertEqual(self.resume("a1", "desk").events(1), [{"n": 1}])

    def restore_from(self, backup, commands):
        for command in commands:
            self.assertEqual(weir(*command, "--from", backup).returncode, 0)

    def test_a_drill_by_weir_restore_leaves_the_original_running(self):
        self.check_a_drill_beside_the_original(self.restore_from)

    def test_so_does_one_whose_backup_does_not_say_where_etcd_was(self):
        self.check_a_drill_beside_the_original(self.restore_from, has_address=False)

    def test_a_drill_on_clones_of_the_disks_is_refused_until_etcds_folder_is_empty(self):
        def clone(backup, commands):
            shutil.copytree(backup, self.folder / "copy")
            refusal = weir(*commands[0], "--in-place")
            self.assertEqual(refusal.returncode, 1)
            self.assertIn("may have been written at another address", refusal.stderr)
            shutil.rmtree(self.folder / "copy" / "etcd-1")
            for command in commands:
                self.assertEqual(weir(*command, "--in-place").returncode, 0)
        self.check_a_drill_beside_the_original(clone)

    def test_a_backup_starts_at_the_clusters_former_addresses_though_one_folder_is_empty(self):
        home, reserve = ["127.6.0.1", "127.6.0.2", "127.6.0.3"], ["127.6.1.1", "127.6.1.2", "127.6.1.3"]
        nodes = self.start_on(home, self.folder / "home", etcd=home[:1])
        self.init(self.folder / "home")
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.back_up(nodes)
        for host in home:
            self.assertEqual(weir("restore", "--plan", self.folder / "home", "--host", host, "--data", self.folder / "copy", "--moved").returncode, 0)
        nodes = self.start_on(reserve, self.folder / "reserve", etcd=reserve[:1], data="copy")
        self.await_health()
        self.publish("a1", [{"n": 1}])
        for node in nodes:
            stop(node)
        for name in "a1", "a2":
            shutil.copytree(self.folder / "copy" / name, self.folder / "returned" / name)
        self.start_on(home, self.folder / "home-again", etcd=home[:1], data="returned")
        self.await_health()
        desk = self.resume("a1", "desk")
        self.assertEqual((desk.events(1), desk.next().get("code")), ([{"n": 1}], "data_lost"))

    def back_up(self, nodes):
        for node in nodes:
            stop(node)
        for name in self.brokers:
            shutil.copytree(self.folder / "data" / name, self.folder / "copy" / name)


if __name__ == "__main__":
    unittest.main()
