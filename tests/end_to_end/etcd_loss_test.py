"""etcd goes back in time under a real cluster. Nothing may be lost, and no name may be taken for a new one."""

import json
import os
import shutil
import signal
import sys
import unittest
from pathlib import Path

from harness import PATIENCE, WEIR, WeirTest, is_running, stop, wait_until, weir
from secure_harness import SecureTest

sys.path.append(str(Path(__file__).resolve().parents[1] / "audit"))
import wire  # noqa: E402


class EtcdDisks:
    """Stops, starts and copies the members of a test's etcd."""

    def data_of(self, member):
        return self.folder / "cluster" / member["name"]

    def stop_etcd(self):
        running = [member["pid"] for member in self.etcd if is_running(member["pid"])]
        for pid in running:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, running)), "etcd to die")

    def start(self, processes):
        for process in processes:
            process["pid"] = self.spawn(*process["command"]).pid

    def back_up_etcd(self):
        """Leaves etcd stopped."""
        self.stop_etcd()
        for member in self.etcd:
            shutil.copytree(self.data_of(member), self.folder / member["name"])

    def restore(self, members):
        for member in members:
            shutil.rmtree(self.data_of(member))
            shutil.copytree(self.folder / member["name"], self.data_of(member))

    def wipe_etcd(self):
        self.stop_etcd()
        for member in self.etcd:
            shutil.rmtree(self.data_of(member))


class EtcdLoss(EtcdDisks, WeirTest):
    def setUp(self):
        super().setUp()
        self.up("--brokers", 6, "--sites", 3)

    def publish_numbers(self, via, numbers):
        result = weir("pub", "--server", self.brokers[via]["client"], "--name", "feed", "--json",
                      stdin="".join(json.dumps({"n": n}) + "\n" for n in numbers))
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return [json.loads(line)["id"] for line in result.stdout.splitlines()]

    def use_names(self):
        """The session is left owed ten events."""
        stop(self.subscribe("a1", "away", "n >= 0").process)
        self.first_ids = self.publish_numbers("a1", range(10))

    def expect_names_to_be_known(self):
        """Opens both names through another site, where a name that seemed new would get another log."""
        later_ids = self.publish_numbers("b1", range(10, 20))
        self.assertEqual(set(later_ids) & set(self.first_ids), set())
        self.assertEqual(self.resume("b1", "away").events(20), [{"n": n} for n in range(20)])

    def status(self, via="b1"):
        return weir("status", "--server", self.brokers[via]["client"], "--json")

    def generations(self):
        self.await_health()
        return {broker["report"]["gauges"]["etcd_generation"]
                for broker in json.loads(self.status().stdout)["brokers"] if not broker["retired"]}

    def test_a_restore_from_before_a_failover_loses_nothing_and_the_next_failover_works(self):
        self.back_up_etcd()
        self.start(self.etcd)
        self.use_names()
        for restores in (True, False):
            self.kill("a1")
            self.publish("a2", [{"other": 1}], name="other")
            self.start([self.brokers["a1"]])
            self.await_health()
            if restores:
                self.stop_etcd()
                self.restore(self.etcd)
                self.start(self.etcd)
                self.assertEqual(self.generations(), {1})
        self.expect_names_to_be_known()

    def test_an_empty_etcd_is_rebuilt_from_the_disks_of_brokers_that_were_all_killed(self):
        self.use_names()
        for name in self.brokers:
            self.kill(name)
        self.wipe_etcd()
        shutil.rmtree(self.brokers["c1"]["data"])
        self.start(self.etcd + [self.brokers["c1"]])  # With no disk, this one knows of no cluster.
        wait_until(lambda: "weir init" in self.status("c1").stdout, "the empty broker to wait")
        self.start(broker for name, broker in self.brokers.items() if name != "c1")
        self.assertEqual(self.generations(), {1})
        self.expect_names_to_be_known()

    def test_the_last_member_with_data_is_emptied_too_as_the_guide_says_and_nothing_is_lost(self):
        self.use_names()
        *lost, last = self.etcd
        for emptied in (lost, [last]):
            for member in emptied:
                os.kill(member["pid"], signal.SIGKILL)
                wait_until(lambda: not is_running(member["pid"]), "the member to die")
                shutil.rmtree(self.data_of(member))
            self.start(emptied)
            if emptied is lost:
                self.assertEqual(self.status().returncode, 1)
        self.assertEqual(self.generations(), {1})
        self.expect_names_to_be_known()

    def test_a_restart_of_etcd_that_loses_nothing_causes_no_rebuild(self):
        self.use_names()
        self.stop_etcd()
        self.start(self.etcd)
        self.expect_names_to_be_known()
        self.assertEqual(self.generations(), {0})

    def test_the_command_rebuilds_on_demand_and_goes_without_a_broker_only_if_told_to(self):
        def rebuild(*options):
            return weir("rebuild-etcd", "--server", self.brokers["b1"]["client"], *options)

        self.use_names()
        self.assertEqual(rebuild().returncode, 0)
        self.assertEqual(self.generations(), {1})
        self.assertIn("a1 is running", rebuild("--without", "a1").stderr)

        self.kill("a1")
        self.assertIn("a1 does not answer", rebuild().stderr)
        self.wipe_etcd()
        self.start(self.etcd)
        wait_until(lambda: "waiting for a1 (see" in self.status().stdout, "status to name the missing broker")
        self.assertEqual(self.status().returncode, 1)
        self.assertEqual(rebuild("--without", "a1").returncode, 0)
        del self.brokers["a1"]
        self.assertEqual(self.generations(), {2})
        self.expect_names_to_be_known()

    def test_the_command_does_not_report_failure_while_its_order_stands(self):
        self.use_names()
        self.kill("a1")
        self.stop_etcd()
        command = self.spawn(WEIR, "rebuild-etcd", "--server", self.brokers["b1"]["client"], "--without", "a1", "--timeout", 0)
        wait_until(lambda: command.poll() is not None or "waiting: " in (self.folder / "processes.log").read_text(), "the order")
        self.start(self.etcd)
        self.assertEqual(command.wait(PATIENCE), 0)


class ASiteIsLostWithEtcd(EtcdDisks, WeirTest):
    """Site c stops with both copies of the sessions that it held, and etcd is emptied and rebuilt without it."""

    def setUp(self):
        super().setUp()
        self.up("--brokers", 6, "--sites", 3, "--streams", 2)
        self.await_health()
        self.server = self.brokers["b1"]["client"]
        wait_until(self.is_site_c_self_contained, "the groups to be at home")
        for via, session in (("c1", "lost"), ("c2", "lost-too"), ("b1", "healthy")):
            stop(self.subscribe(via, session, "n >= 0").process)
        self.publish("a1", [{"n": 1}])
        self.site = [self.brokers.pop("c1"), self.brokers.pop("c2")]
        for blow in (signal.SIGSTOP, signal.SIGKILL):  # Neither has time to pass a log on when the other dies.
            for broker in self.site:
                os.kill(broker["pid"], blow)
        self.wipe_etcd()
        self.start(self.etcd)
        wait_until(lambda: "waiting for c1, c2 (see" in self.order("status").stdout, "the rebuild")
        self.succeed("rebuild-etcd", "--without", "c1", "--without", "c2")
        wait_until(lambda: "new sessions wait for the names in sessions-c1-0" in self.order("status").stdout,
                   "status to name the logs")

    def order(self, *words):
        return weir(*words, "--server", self.server)

    def succeed(self, *words):
        result = self.order(*words)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_explain_does_not_deny_its_sessions(self):
        self.assertIn("no leader that answers", self.order("explain", "--session", "lost", "{}").stderr)

    def is_site_c_self_contained(self):
        return all(log["log"].startswith("sessions-c") == broker["name"].startswith("c")
                   for broker in json.loads(self.order("status", "--json").stdout)["brokers"]
                   for log in broker["report"]["logs"])

    def test_its_sessions_wait_and_lose_nothing_if_it_returns(self):
        lost = self.resume("b1", "lost")
        self.assertEqual(self.resume("b1", "healthy").events(1), [{"n": 1}])
        self.assertIn("add --empty", self.order("recover", "--all").stderr)
        self.start(self.site)
        for broker in self.site:
            self.succeed("drain", broker["name"], "--undo")
        wait_until(lambda: self.order("recover", "--all").returncode == 0, "the recovery")
        self.assertEqual(lost.events(1), [{"n": 1}])
        self.await_health()
        self.subscribe("b1", "new", "n > 0")

    def test_its_sessions_are_told_if_it_is_given_up(self):
        lost = self.resume("b1", "lost")
        self.succeed("recover", "--all", "--empty")
        self.assertEqual(lost.next()["code"], "data_lost")
        self.await_health()
        self.assertIn("names_lost", self.order("status").stdout)
        self.assertEqual(self.resume("b1", "healthy").events(1), [{"n": 1}])
        self.assertEqual(self.resume("a1", "lost-too").next()["code"], "data_lost")
        self.assertEqual(self.resume("a1", "lost", "--resume").next()["code"], "no_such_session")
        self.assertEqual(self.resume("a1", "lost", "--create").change("subscribe", 1, "n > 0")["type"], "ack")
        self.succeed("session", "delete", "lost-too")
        self.subscribe("a2", "lost-too", "n > 0")
        self.succeed("session", "clear-names-lost")
        self.subscribe("a2", "new", "n > 0")
        self.assertNotIn("names_lost", self.order("status").stdout)


class FoldersThatMissedARestore(EtcdDisks, WeirTest):
    def stop_all(self, brokers):
        self.stop_etcd()
        for broker in brokers:
            os.kill(broker["pid"], signal.SIGKILL)
        wait_until(lambda: not any(is_running(broker["pid"]) for broker in brokers), "the brokers to die")

    def record_the_streams_start(self, brokers):
        """A broker may be healthy for a second before it hears of that. Until then its folder has missed nothing, and is rightly taken."""
        for broker in brokers:
            with wire.Connection(broker["client"], None, "", PATIENCE) as connection:
                connection.send(wire.frame(wire.ASK, 1, json.dumps({"op": "placement", "log": "stream-0"}).encode()))
                self.assertIn(b'"holders"', connection.next(wire.REPLY)[1])
        self.await_health()  # Its check flushes each journal.

    def test_are_refused_though_they_are_half_of_the_cluster_and_come_first(self):
        self.up("--brokers", 6, "--sites", 1, "--streams", 1)
        self.await_health()
        everyone = list(self.brokers.values())
        restored, stale = everyone[:3], everyone[3:]
        server = ("--server", restored[0]["client"])
        self.stop_all(everyone)
        self.back_up_etcd()
        for broker in restored:
            shutil.copytree(broker["data"], self.folder / broker["name"])
        self.start(self.etcd + everyone)
        self.await_health()
        self.record_the_streams_start(stale)
        self.stop_all(everyone)

        self.restore(self.etcd + restored)
        self.brokers = {broker["name"]: broker for broker in restored}
        self.start(self.etcd + restored)
        without = [word for broker in stale for word in ("--without", broker["name"])]
        wait_until(lambda: weir("rebuild-etcd", *server, *without).returncode == 0, "the rebuild")
        wait_until(lambda: weir("recover", "--all", "--empty", *server).returncode == 0, "the recovery")
        self.await_health()
        subscriber = self.resume("a1", "later", "--create")
        self.assertEqual(subscriber.change("subscribe", 1, "n > 0")["type"], "ack")
        stop(subscriber.process)
        self.publish("a1", [{"n": 1}])

        self.stop_all(restored)
        self.wipe_etcd()
        self.start(self.etcd + stale)
        wait_until(lambda: "waiting for a1, a2" in weir("status", "--server", stale[0]["client"]).stdout, "the wait")
        self.start(restored)
        wait_until(lambda: (self.folder / "processes.log").read_text().count("folder_missed_a_restore") >= 3, "the refusals")
        self.await_health()
        self.assertEqual(self.resume("a1", "later").events(1), [{"n": 1}])


class EtcdLossWithSecurity(EtcdDisks, SecureTest):
    def test_tenants_and_revocations_outlive_a_restore_and_a_restart_of_every_broker(self):
        self.up_secure(brokers=3)
        self.assertEqual(weir("drain", "a3", "--server", self.server).returncode, 0)
        revoked = self.tenant("add", "leaver")
        self.back_up_etcd()
        self.start(self.etcd)
        self.await_health()
        self.tenant("revoke", "leaver")
        newcomer = self.tenant("add", "newcomer")
        stop(self.listen(newcomer, "away").process)
        self.publish("a1", [{"n": 1}])

        self.stop_etcd()  # First, or the last two brokers to die could make a3 a holder, whom their logs would wait for.
        for name in self.brokers:
            self.kill(name)
        self.restore(self.etcd)
        del self.brokers["a3"]  # It stays down, and the others admit nobody until etcd has been rebuilt.
        self.start(self.etcd + list(self.brokers.values()))
        wait_until(lambda: "waiting for a3 (see weir rebuild-etcd --plan" in weir("status", "--server", self.server).stdout, "the rebuild")
        self.assert_refused(weir("rebuild-etcd", "--server", self.server, "--without", "a3"), "--plan")
        self.assert_refused(weir("rebuild-etcd", "--plan", self.plan, "--without", "a4"), 'no broker "a4"')
        self.assert_refused(weir("rebuild-etcd", "--plan", self.plan, "--timeout", 1), "a3")
        self.assertEqual(weir("rebuild-etcd", "--plan", self.plan, "--without", "a3").returncode, 0)
        self.assert_fatal(self.session(revoked, "s"), "unauthenticated")
        self.assertEqual(self.session(newcomer, "away").events(1), [{"n": 1}])

    def test_an_order_goes_without_a_broker_though_etcd_is_of_an_earlier_generation(self):
        self.up_secure(brokers=3)
        self.back_up_etcd()
        self.start(self.etcd)
        self.await_health()
        self.assertIn("at generation 1", weir("rebuild-etcd", "--server", self.server).stdout)
        self.stop_etcd()
        for name in self.brokers:
            self.kill(name)
        self.restore(self.etcd)
        self.start(self.etcd + [self.brokers["a1"], self.brokers["a2"]])
        wait_until(lambda: "waiting for a3" in weir("status", "--server", self.server).stdout, "the wait")
        self.assertIn("at generation 2", weir("rebuild-etcd", "--plan", self.plan, "--without", "a3").stdout)

    def test_a_broker_that_is_alone_with_an_empty_etcd_waits_until_all_others_are_given_up(self):
        self.up_secure(brokers=3)
        self.await_health()
        self.stop_etcd()
        for name in self.brokers:
            self.kill(name)
        self.wipe_etcd()
        self.start(self.etcd + [self.brokers["a1"]])
        wait_until(lambda: "awaiting_brokers" in (self.folder / "processes.log").read_text(), "the wait to be logged")
        order = ["rebuild-etcd", "--plan", self.plan, "--without", "a2"]
        self.assert_refused(weir(*order, "--without", "a4"), 'no broker "a4"')
        self.assert_refused(weir(*order, "--timeout", 1), "only a1 reached etcd")
        self.assert_refused(weir(*order, "--timeout", 1), "a rebuild may still begin without a2")
        self.assertIn("at generation 1", weir(*order, "--without", "a3").stdout)
        self.assertIn("operator", self.tenant("list"))

    def test_status_says_that_a_lone_broker_awaits_the_others(self):
        self.up_secure(brokers=3)
        self.await_health()
        self.stop_etcd()
        for name in self.brokers:
            self.kill(name)
        self.wipe_etcd()
        self.start(self.etcd + [self.brokers["a1"]])
        wait_until(lambda: "awaiting_brokers" in (self.folder / "processes.log").read_text(), "the wait to be logged")
        status = weir("status", "--server", self.server)
        self.assertIn("weir rebuild-etcd --plan", status.stdout + status.stderr)

    def test_an_order_in_etcd_begins_a_rebuild_only_without_every_broker_that_is_down(self):
        self.up_secure(brokers=3)
        self.await_health()
        self.stop_etcd()
        for name in self.brokers:
            self.kill(name)
        self.start(self.etcd + [self.brokers["a1"]])
        wait_until(lambda: "weir rebuild-etcd --plan DIR --without" in weir("status", "--server", self.server).stdout, "the advice")
        order = ["rebuild-etcd", "--plan", self.plan, "--without", "a2"]
        self.assert_refused(weir(*order), "a3 does not answer")
        self.assertIn("at generation 1", weir(*order, "--without", "a3").stdout)
        self.assertIn("operator", self.tenant("list"))


if __name__ == "__main__":
    unittest.main()
