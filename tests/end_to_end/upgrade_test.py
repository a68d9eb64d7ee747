"""This build opens what the releases stored."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from datetime import datetime, timezone
from http.client import HTTPException
from pathlib import Path
from unittest import mock

import harness
from harness import stop, wait_until, weir
from release_harness import FEEDS, FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, UpgradeTest, main
from secure_harness import acting_as

HOSTS = ["127.9.0.1", "127.9.0.2", "127.9.0.3"]


class FolderOfWeirUp(UpgradeTest):
    def upgrade(self, is_secure):
        with self.released():
            self.start(is_secure, sites=3)
            self.store(is_secure)
            stop(self.process)
        self.start(is_secure, sites=3)
        self.check(is_secure)

    def test_without_security(self):
        self.upgrade(is_secure=False)

    def test_with_security(self):
        self.upgrade(is_secure=True)

    def test_after_a_restart_a_rebuild_of_etcd_and_a_crash(self):
        with self.released():
            self.start()
            stop(self.process)
            self.start()
            result = weir("rebuild-etcd", "--server", self.brokers["a1"]["client"])
            self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
            self.store(is_secure=False)
            for name in self.brokers:
                self.kill(name)
            stop(self.process)
        self.start()
        self.await_health()
        self.check_sessions()

    def back_up_upgrade_and_go_on(self):
        cluster, backup = self.folder / "cluster", self.folder / "backup"
        with self.released():
            self.start()
            self.store(is_secure=False)
            stop(self.process)
        subprocess.run(["cp", "-a", "--sparse=always", cluster, backup], check=True)
        self.start()
        self.await_health()
        self.send("feed-1", 99)
        stop(self.process)
        return cluster, backup

    def test_its_backup_is_restored_after_the_upgrade(self):
        cluster, backup = self.back_up_upgrade_and_go_on()
        cluster.rename(self.folder / "replaced")
        backup.rename(cluster)
        self.start()
        self.check(is_secure=False)

    def test_that_is_told_if_weir_restore_does_it(self):
        cluster, backup = self.back_up_upgrade_and_go_on()
        result = weir("restore", "--plan", cluster, "--from", backup)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.start()
        self.await_health()
        later = self.send("feed-1", 100)
        desk, ids = self.resume("a1", "desk-a1"), []
        while (line := desk.next())["type"] == "event":
            ids.append(line["id"])
        self.assertEqual(line.get("code"), "data_lost")
        desk = self.resume("a1", "desk-a1", "--accept-gap", "--caught-up")
        while (line := desk.next())["type"] == "event":
            ids.append(line["id"])
        self.assertEqual(line["type"], "caught_up")
        self.assertEqual(set(ids), {event for owed in [*self.owed.values(), later] for event in owed})


class UnlabelledFolder(UpgradeTest):
    def setUp(self):
        super().setUp()
        with self.released():
            self.start(False, sites=3)
            self.await_health()
            stop(self.process)
        ours, theirs = (Path(self.brokers[name]["data"]) for name in ("b1", "c1"))
        foreign = theirs.rename(self.folder / "foreign")
        (foreign / "label").write_text("rubbish")
        (ours / "label").write_text("broker b1\n")  # This is what the refusal advises.
        self.start(False, sites=3)
        self.await_health()
        self.kill("b1")
        self.command = [str(foreign) if word == str(ours) else word for word in self.brokers["b1"]["command"]]

    def test_that_of_another_broker_is_refused_if_the_first_release_used_it_last(self):
        self.assertEqual(subprocess.run(self.command, capture_output=True, timeout=10, check=False).returncode, 1)


class EventsWithoutTimes(UpgradeTest):
    def test_a_replay_from_before_events_had_times_is_refused(self):
        before = datetime.now(timezone.utc).isoformat()
        with self.released():
            self.start()
            self.store(is_secure=False)
            stop(self.process)
        self.up("--brokers", 3, "--sites", 1, "--set", "keep=1h")
        self.await_health()
        after = datetime.now(timezone.utc).isoformat()
        replay = ["sub", "--server", self.brokers["a1"]["client"], "--json", "--count", "1", "n > 0", "--from"]
        self.send(FEEDS[0], 100)
        self.assertIn('"data_lost"', weir(*replay, before).stdout)
        self.assertRegex(weir(*replay, after).stdout, '"n": ?100')

    def replay_after_both_releases(self, next_feed):
        """Replays from before an event of 0.1.0, which 0.2.0 has trimmed."""
        def streams():
            brokers = json.loads(weir("status", "--json", "--server", self.brokers["a1"]["client"]).stdout)["brokers"]
            return [log for broker in brokers for log in (broker.get("report") or {}).get("logs", []) if log["log"] == "stream-0"]

        before, options = datetime.now(timezone.utc).isoformat(), ["--brokers", 2, "--sites", 1, "--streams", 1]
        with self.released():
            self.up(*options)
            self.send("feed", 1)
            stop(self.process)
        self.release = SECOND_RELEASE
        with self.released():
            self.up(*options, "--set", "keep=1h", "--set", "segment_bytes=1MiB")
            self.await_health()
            self.send(next_feed, 2)
            wait_until(lambda: all(log["trimmed"] for log in streams()), "the first event to be trimmed")
            # A trim outlasts a restart only once a snapshot has followed it.
            self.publish("a1", [{"n": 3, "text": "x" * 100_000}] * 30, next_feed)
            wait_until(lambda: all(log["snapshot_bytes"] for log in streams()), "a snapshot")
            stop(self.process)
        self.up(*options, "--set", "keep=1h")
        return weir("sub", "--server", self.brokers["a1"]["client"], "--json", "--count", "1", "n > 0", "--from", before).stdout

    def test_a_restart_of_the_second_release_is_not_taken_for_that_upgrade(self):
        before, options = datetime.now(timezone.utc).isoformat(), ["--brokers", 2, "--sites", 1, "--set", "keep=1h"]
        self.release = SECOND_RELEASE
        with self.released():
            self.up(*options)
            self.await_health()
            stop(self.process)
            self.up(*options)
            self.send("feed", 1)
            stop(self.process)
        self.up(*options)
        self.send("feed", 2)
        self.assertRegex(weir("sub", "--server", self.brokers["a1"]["client"], "--json", "--count", "1", "n > 0", "--from", before).stdout, '"n": ?1')

    def test_all_that_the_second_release_kept_is_replayed_after_each_restart(self):
        before = datetime.now(timezone.utc).isoformat()
        options = ["--brokers", 2, "--sites", 1, "--streams", 1, "--set", "keep=1h", "--set", "segment_bytes=64KiB"]
        sent = []
        for number, program in enumerate([SECOND_RELEASE] * 2 + [harness.WEIR] * 3, 1):
            with mock.patch.object(harness, "WEIR", str(program)):
                self.up(*options)
                self.publish("a1", [{"n": number, "text": "x" * 10_000}] * 50, "feed")
                sent += [number] * 50
                replay = weir("sub", "--server", self.brokers["a1"]["client"], "--json", "--count", len(sent), "n > 0", "--from", before)
                lines = map(json.loads, replay.stdout.splitlines())
                self.assertEqual([line["attributes"]["n"] for line in lines if line["type"] == "event"], sent, replay.stdout[-300:])
                stop(self.process)

    def test_so_it_is_if_the_second_release_has_trimmed_them(self):
        self.assertRegex(self.replay_after_both_releases("feed"), '"data_lost"|"n": ?1')

    def test_so_it_is_if_another_name_has_published_since(self):
        self.assertRegex(self.replay_after_both_releases("other"), '"data_lost"|"n": ?1')


class PlannedCluster(UpgradeTest):
    def make_plan(self, is_secure, hosts=HOSTS):
        sites, self.plan = self.folder / "sites.toml", self.folder / "plan"
        sites.write_text(f'site = [{{name = "a", brokers = {json.dumps(hosts)}}}]\n')
        result = weir("plan", sites, "--out", self.plan, "--base-port", self.port, *["--insecure"] * (not is_secure))
        self.assertEqual(result.returncode, 0, result.stderr)
        if is_secure:
            self.trust(self.plan)
        self.adopt(self.plan / "cluster.json")

    def start_node(self, plan, host):
        return self.spawn(harness.WEIR, "node", "--plan", plan, "--host", host, "--data", self.folder / "data" / host)

    def start_nodes(self):
        return [self.start_node(self.plan, host) for host in HOSTS]

    def upgrade(self, is_secure, plans_again):
        with self.released():
            self.make_plan(is_secure)
            nodes = self.start_nodes()
            if self.release != FIRST_RELEASE:  # The brokers of 0.1.0 found their cluster themselves.
                self.init(self.plan)
            self.store(is_secure)
            for node in nodes:
                node.terminate()
            for node in nodes:
                node.wait(harness.PATIENCE)
        if plans_again:
            self.make_plan(is_secure)
        self.start_nodes()
        self.check(is_secure)

    def test_with_security_and_the_old_plan(self):
        self.upgrade(is_secure=True, plans_again=False)

    def test_with_security_and_a_new_plan(self):
        self.upgrade(is_secure=True, plans_again=True)

    def test_without_security_and_with_a_new_plan(self):
        self.upgrade(is_secure=False, plans_again=True)

    def test_without_security_a_broker_joins_before_the_other_hosts_have_their_new_folders(self):
        with self.released():
            self.make_plan(is_secure=False)
        old_plan = shutil.copytree(self.plan, self.folder / "old-plan")
        nodes = {host: self.start_node(old_plan, host) for host in HOSTS}
        self.init(old_plan)
        self.await_health()

        self.make_plan(is_secure=False, hosts=[*HOSTS, "127.9.0.4"])
        self.start_node(self.plan, "127.9.0.4")
        self.await_health()

        # A member that has the new folder, and no data, needs the client ports of those that have not.
        nodes[HOSTS[0]].terminate()
        nodes[HOSTS[0]].wait(harness.PATIENCE)
        shutil.rmtree(self.folder / "data" / HOSTS[0] / "etcd-1")
        self.start_node(self.plan, HOSTS[0])

        def has_the_data():
            with contextlib.suppress(OSError, HTTPException):  # It may start more than once.
                return "kvs" in self.ask_etcd(self.etcd[0], "/v3/kv/range", {"key": "AA==", "range_end": "AA==", "limit": 1})

        wait_until(has_the_data, "the member to rejoin")


class InterruptedRecovery(UpgradeTest):
    """Two brokers die together. The third begins to recover their streams from nothing, but can find no backup."""

    def setUp(self):
        super().setUp()
        with self.released():
            self.start()
            self.store(is_secure=False)
            status = json.loads(weir("status", "--server", self.brokers["a1"]["client"], "--json").stdout)
            copies = [(copy["history_bytes"], copy["log"], broker["name"], copy["partner"])
                      for broker in status["brokers"] for copy in broker["report"]["logs"]
                      if copy["log"].startswith("stream") and copy["role"] == "primary"]
            _, self.stream, *self.holders = max(copies)
            [self.third] = set(self.brokers) - set(self.holders)
            for name in self.holders:
                os.kill(self.brokers[name]["pid"], signal.SIGSTOP)
            for name in self.holders:
                self.kill(name)
            order = self.spawn(harness.WEIR, *self.recovery())
            wait_until(lambda: "recovery_forced" in self.logs(), "the recovery to begin")
            wait_until(self.has_begun_afresh, "the recovery's first record")
            stop(order)
            stop(self.process)

    def recovery(self):
        return "recover", self.stream, "--on", self.third, "--empty", "--server", self.brokers[self.third]["client"]

    def has_begun_afresh(self):
        status = json.loads(weir("status", "--server", self.brokers[self.third]["client"], "--json").stdout)
        return any(copy["log"] == self.stream and copy["head"] > 0
                   for broker in status["brokers"] for copy in (broker["report"] or {}).get("logs", []))

    def test_it_costs_nothing_if_the_holders_return(self):
        self.start()
        self.check(is_secure=False)


class SubscriptionWithLeaves(UpgradeTest):
    def screen(self, name, *options):
        with acting_as(self.credential):
            return self.resume("a1", name, *options)

    def test_one_of_the_second_release_gets_the_keys_that_a_widening_adds(self):
        self.release = SECOND_RELEASE
        with self.released():
            self.start(is_secure=True)
            self.server = self.brokers["a1"]["client"]
            self.credential = self.tenant("add", "acme", "--entitlement", "venue = 'north'")
            self.publish_keys("quotes", "south")
            old = self.screen("old", "--snapshot", "--leaves", "venue <> ''")
            self.assertEqual([old.next()["type"] for _ in range(2)], ["ack", "snapshot_end"])
            stop(old.process)
            stop(self.process)
        self.start(is_secure=True)
        old, new = self.screen("old"), self.screen("new", "--leaves", "venue <> ''")
        self.assertEqual(new.next()["type"], "ack")
        self.publish_keys("quotes", "north")
        self.assertEqual([screen.next()["type"] for screen in (old, new)], ["event", "event"], "the upgrade alone renews nothing")
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        self.assertCountEqual([old.next().get("attributes") for _ in range(3)], [{"venue": "north"}, {"venue": "south"}, None])
        self.publish_keys("quotes", "south")
        self.assertEqual([screen.next()["type"] for screen in (old, new)], ["event", "event"])
        self.assertEqual(new.change("unsubscribe", 1)["type"], "ack", "it asked for no snapshot")


class ValuesWithoutAnOwner(UpgradeTest):
    """The second release did not record which tenant published a last value under a public name."""
    release = SECOND_RELEASE

    def setUp(self):
        super().setUp()
        options = ["--brokers", 2, "--sites", 1, "--streams", 1, "--secure", "--set", "segment_bytes=1MiB"]
        with self.released():
            self.up(*options)
            self.trust(self.folder / "cluster")
            self.server = self.brokers["a1"]["client"]
            for tenant in "vendor", "exchange":
                with acting_as(self.tenant("add", tenant, "--rights", "publish,public-names")):
                    self.publish_keys(f"of-{tenant}", f"{tenant}-early")
                    self.publish_keys(f"of-{tenant}", f"{tenant}-late")
            # Only a snapshot forgets who published what.
            wait_until(self.has_trimmed_and_taken_a_snapshot, "a snapshot")
            stop(self.process)
        self.up(*options)
        self.await_health()

    def has_trimmed_and_taken_a_snapshot(self):
        self.publish("a1", [{"text": "x" * 100_000}] * 30, "padding")
        brokers = json.loads(weir("status", "--json", "--server", self.server).stdout)["brokers"]
        logs = [log for broker in brokers for log in broker["report"]["logs"] if log["log"] == "stream-0"]
        return all(log["trimmed"] and log["snapshot_bytes"] for log in logs)

    def await_values(self, *venues):
        def shown():
            screen = harness.Subscriber(self.spawn(harness.WEIR, "sub", "--server", self.server, "--json", "--snapshot", "TRUE", stdout=subprocess.PIPE))
            self.assertEqual(screen.next()["type"], "ack")
            rows = list(iter(lambda: screen.next().get("attributes"), None))
            stop(screen.process)
            return sorted(row["venue"] for row in rows)
        wait_until(lambda: shown() == list(venues), f"the values to be {venues}")

    def delete(self, *options):
        return weir("tenant", "delete", "vendor", *options, "--server", self.server)

    def test_a_tenant_is_not_deleted_until_the_operator_says_which_go(self):
        self.assert_refused(self.delete(), "of-exchange (1), of-vendor (1)")
        self.assert_refused(self.delete("--drop-ownerless", "of-vendor"), "recorded: of-exchange (1). Give")
        self.assert_refused(self.delete("--drop-ownerless", "of-vender", "--keep-ownerless"), "of-vender has no last value")
        self.assertIn("vendor", self.tenant("list"))
        self.await_values("exchange-early", "exchange-late", "vendor-early", "vendor-late")
        self.tenant("delete", "vendor", "--drop-ownerless", "of-vendor", "--keep-ownerless")
        self.await_values("exchange-early", "exchange-late")

    def test_they_can_all_be_kept(self):
        self.tenant("delete", "vendor", "--keep-ownerless")
        self.await_values("exchange-early", "exchange-late", "vendor-early")


class FolderOfTheSecondRelease(FolderOfWeirUp):
    release = SECOND_RELEASE


class PlanOfTheSecondRelease(PlannedCluster):
    release = SECOND_RELEASE


class FolderOfTheThirdRelease(FolderOfWeirUp):
    release = THIRD_RELEASE


class PlanOfTheThirdRelease(PlannedCluster):
    release = THIRD_RELEASE


if __name__ == "__main__":
    main()
