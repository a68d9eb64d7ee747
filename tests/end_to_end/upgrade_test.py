"""This build opens what the releases stored, and serves their clients. scripts/build-released builds them."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import unittest
from datetime import datetime, timezone
from pathlib import Path
from unittest import mock

import harness
from harness import stop, wait_until, weir
from secure_harness import SecureTest, acting_as

RELEASED = Path(__file__).resolve().parents[2] / "build-released" / "weir"
SECOND_RELEASE = RELEASED.with_name("weir-0.2.0")
SKIPPED = 77
HOSTS = ["127.9.0.1", "127.9.0.2", "127.9.0.3"]
FEEDS = ["feed-1", "feed-2", "feed-3"]


class UpgradeTest(SecureTest):
    credential = ""
    release = RELEASED

    def released(self):
        """Every `weir` started within this is that release."""
        return mock.patch.object(harness, "WEIR", str(self.release))

    def add_tenant(self):
        self.server = self.brokers["a1"]["client"]
        self.credential = self.tenant("add", "acme", "--rights", "publish,subscribe")

    def send(self, feed, *values):
        """Returns the events' IDs."""
        with acting_as(self.credential):
            result = weir("pub", "--server", self.brokers["a1"]["client"], "--name", feed, "--json",
                          stdin="".join(json.dumps({"n": value}) + "\n" for value in values))
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return [json.loads(line)["id"] for line in result.stdout.splitlines()]

    def leave_sessions_that_are_owed_events(self):
        """Each broker gets one, whose filter has been changed."""
        with acting_as(self.credential):
            for name in self.brokers:
                desk = self.subscribe(name, f"desk-{name}", "n < 0")
                self.assertEqual(desk.change("modify", 1, "n > 0")["type"], "ack")
                stop(desk.process)
        self.owed = {feed: self.send(feed, -1, *range(1, 21))[1:] for feed in FEEDS}

    def check_sessions(self):
        """Each gets just what it was owed, and then a new event from each publisher, under rising IDs."""
        for feed, ids in self.owed.items():
            ids += self.send(feed, -1, 21)[1:]
            numbers = [int(event_id.rpartition(":")[2]) for event_id in ids]
            self.assertEqual(numbers, sorted(set(numbers)))
        expected = {ids[0].rpartition(":")[0]: list(enumerate(ids, 1)) for ids in self.owed.values()}
        for name in self.brokers:
            with acting_as(self.credential):
                desk = self.resume("a1", f"desk-{name}")
            got = {publisher: [] for publisher in expected}
            for _ in range(sum(map(len, expected.values()))):
                line = desk.next()
                self.assertEqual((line["type"], line.get("subscriptions")), ("event", [1]), line)
                got[line["id"].rpartition(":")[0]].append((line["attributes"]["n"], line["id"]))
            self.assertEqual(got, expected)
            self.assertEqual(desk.change("unsubscribe", 1)["type"], "ack")

    def store(self, is_secure):
        self.await_health()
        if is_secure:
            self.add_tenant()
            self.revoked = self.tenant("add", "gone")
            self.tenant("revoke", "gone")
        self.leave_sessions_that_are_owed_events()

    def check(self, is_secure):
        self.await_health()
        self.check_sessions()
        if is_secure:
            self.assert_fatal(self.session(self.revoked, "desk"), "unauthenticated")
        # The brokers could have made up for an etcd whose data did not open.
        self.assertNotIn("etcd_rebuilding", self.logs())

    def logs(self):
        return "".join(log.read_text(errors="replace") for log in self.folder.rglob("*.log"))

    def start(self, is_secure=False, sites=1):
        self.up("--brokers", 3 if sites == 1 else 2 * sites, "--sites", sites, *["--secure"] * is_secure)
        if is_secure:
            self.trust(self.folder / "cluster")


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

    def test_its_backup_is_restored_after_the_upgrade(self):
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
        cluster.rename(self.folder / "replaced")
        backup.rename(cluster)
        self.start()
        self.check(is_secure=False)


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
            if self.release != RELEASED:  # The brokers of 0.1.0 found their cluster themselves.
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
        wait_until(lambda: harness.is_listening(self.etcd[0]["client"]), "the member to rejoin")
        self.assertIn("kvs", self.ask_etcd(self.etcd[0], "/v3/kv/range", {"key": "AA==", "range_end": "AA==", "limit": 1}))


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


class ReleasedClient(UpgradeTest):
    def use(self, is_secure):
        self.start(is_secure)
        stop(self.process)
        self.start(is_secure)  # IDs now have nineteen digits.
        with self.released():
            self.store(is_secure)
            self.check(is_secure)
            server = ["--server", self.brokers["a1"]["client"]]
            for command in (["drain", "a3"], ["drain", "a3", "--undo"]):
                self.assertEqual(weir(*command, *server).returncode, 0)
            self.await_health()
            with acting_as(self.credential):
                self.assertEqual(weir("session", "delete", "desk-a1", *server).returncode, 0)
                desk = self.subscribe("a2", "running", "n > 0")
            ids = self.send("feed-1", 1)
            self.kill("a2")
            ids += self.send("feed-1", 2)
            self.assertEqual([desk.next().get("id") for _ in ids], ids)
            self.assertEqual(desk.change("modify", 1, "n > 5")["type"], "ack")
            with acting_as(self.credential):  # This is an `ensure` of an id that exists.
                again = self.spawn(self.release, "sub", *server, "--session", "running", "n > 6", stderr=subprocess.PIPE)
            said = b""
            while b"is in force" not in said:
                self.assertTrue(select.select([again.stderr], [], [], harness.PATIENCE)[0] and again.poll() is None, said)
                said += os.read(again.stderr.fileno(), 4096)
                self.assertNotIn(b"protocol", said)

    def test_reopening_a_temporary_name_is_refused_with_a_code_that_it_knows(self):
        self.start()
        with self.released():
            first = self.resume("a1", "~desk", "n > 0")
            first.next()
            self.assert_fatal(self.resume("a1", "~desk"), "invalid_name")

    def test_without_security(self):
        self.use(is_secure=False)

    def test_with_security(self):
        self.use(is_secure=True)


class ReleasedClientThroughARestore(UpgradeTest):
    """It has no receipt, so the brokers have only its word for the loss."""
    release = SECOND_RELEASE

    def told_to_an_absent_session(self, command, request, is_secure=False):
        cluster, backup = self.folder / "cluster", self.folder / "backup"
        self.start(is_secure)
        if is_secure:
            self.add_tenant()
        with acting_as(self.credential):
            stop(self.subscribe("a2", "absent", "n > 0").process)
            running = harness.Subscriber(self.spawn(self.release, *command, "--json", "--server", self.brokers["a1"]["client"],
                                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE))

        def ask(number):
            print(json.dumps(request | {"id": number}), file=running.process.stdin, flush=True)
            self.assertEqual(running.next()["type"], "ack")

        ask(1)
        stop(self.process)
        subprocess.run(["cp", "-a", "--sparse=always", cluster, backup], check=True)
        self.start(is_secure)
        ask(2)
        self.send("feed-1", 1)
        stop(self.process)
        cluster.rename(self.folder / "replaced")
        backup.rename(cluster)
        self.start(is_secure)
        self.assert_fatal(running, "data_lost")
        if not is_secure:
            wait_until(lambda: "names_lost" in weir("status", "--json", "--server", self.brokers["a2"]["client"]).stdout,
                       "the restore to be noticed")
        self.send("feed-1", 2)
        with acting_as(self.credential):
            absent = self.resume("a2", "absent")
        while (line := absent.next())["type"] not in ("event", "fatal"):
            pass
        return line.get("code")

    def test_a_publisher_has_absent_sessions_told(self):
        self.assertEqual(self.told_to_an_absent_session(["pub", "--name", "running"], {"n": 0}), "data_lost")

    def test_so_has_a_subscriber(self):
        change = {"op": "subscribe", "filter": "n < 0"}
        self.assertEqual(self.told_to_an_absent_session(["sub", "--session", "running", "--stdin"], change), "data_lost")

    def ending_of_a_session_that_is_newer_than_the_backup(self, is_revealed):
        cluster, backup = self.folder / "cluster", self.folder / "backup"
        self.start(False)
        stop(self.process)
        subprocess.run(["cp", "-a", "--sparse=always", cluster, backup], check=True)
        self.start(False)
        if is_revealed:
            self.subscribe("a1", "witness", "n > 0")
        with self.released():
            newer = self.subscribe("a1", "newer", "n > 0")
        newer.process.send_signal(signal.SIGSTOP)
        self.addCleanup(newer.process.send_signal, signal.SIGCONT)
        stop(self.process)
        cluster.rename(self.folder / "replaced")
        backup.rename(cluster)
        self.start(False)
        if is_revealed:
            wait_until(lambda: "names_lost" in weir("status", "--json", "--server", self.brokers["a2"]["client"]).stdout,
                       "the restore to be noticed")
        newer.process.send_signal(signal.SIGCONT)
        return newer.next().get("code")

    def test_a_session_that_is_newer_than_the_backup_is_not_called_deleted(self):
        self.assertEqual(self.ending_of_a_session_that_is_newer_than_the_backup(is_revealed=True), "data_lost")

    def test_nor_is_it_before_anybody_has_revealed_the_restore(self):
        self.assertEqual(self.ending_of_a_session_that_is_newer_than_the_backup(is_revealed=False), "data_lost")

    def test_one_that_is_deleted_after_a_restart_is_called_so(self):
        self.start(False)
        with self.released():
            away = self.subscribe("a1", "away", "n > 0")
        away.process.send_signal(signal.SIGSTOP)
        self.addCleanup(away.process.send_signal, signal.SIGCONT)
        stop(self.process)
        self.start(False)
        deletion = weir("session", "delete", "away", "--server", self.brokers["a1"]["client"])
        self.assertEqual(deletion.returncode, 0, deletion.stderr)
        away.process.send_signal(signal.SIGCONT)
        self.assertEqual(away.next().get("code"), "session_deleted")

    def test_a_tenants_released_client_does_not_yet_reveal_it(self):
        told = self.told_to_an_absent_session(["pub", "--name", "running"], {"n": 0}, is_secure=True)
        with self.expected_to_fail("None != 'data_lost'"):
            self.assertEqual(told, "data_lost")


class ReleasedBrokers(UpgradeTest):
    release = SECOND_RELEASE

    def test_a_change_of_entitlement_does_not_end_sessions_unasked(self):
        with self.released():
            self.start(is_secure=True)
            self.add_tenant()
        self.assert_refused(weir("tenant", "set", "acme", "--entitlement", "n > 0", "--server", self.server), "--end-sessions")
        self.assertNotIn("n > 0", self.tenant("list", "--json"))
        self.tenant("set", "acme", "--entitlement", "n > 0", "--end-sessions")


class FolderOfTheSecondRelease(FolderOfWeirUp):
    release = SECOND_RELEASE


class PlanOfTheSecondRelease(PlannedCluster):
    release = SECOND_RELEASE


class ClientOfTheSecondRelease(ReleasedClient):
    release = SECOND_RELEASE


class ReleasedSuccessor(harness.WeirTest):
    def test_a_released_client_gets_nothing_again_that_a_new_one_has_confirmed(self):
        self.up("--brokers", 2)
        for name, release in ("first", RELEASED), ("second", SECOND_RELEASE):
            session = ["sub", "--server", self.brokers["a1"]["client"], "--session", name, "--json"]
            stop(self.subscribe("a1", name, "n >= 0").process)
            self.publish("a1", [{"n": n} for n in range(10)])
            self.assertEqual(weir(*session, "--count", 3).returncode, 0)
            successor = harness.Subscriber(self.spawn(release, *session, stdout=subprocess.PIPE))
            self.assertEqual(successor.events(7), [{"n": n} for n in range(3, 10)], name)


class ReleasedClientOfASlowBroker(harness.WeirTest):
    def signal_brokers(self, number):
        for broker in self.brokers.values():
            os.kill(broker["pid"], number)

    def leaves_a_broker_that_stops(self, desk, number):
        """Whether it hangs up within 4 s. A client that has left three times should wait for 5.6 s."""
        def sockets():
            links = set()
            for file in Path(f"/proc/{desk.process.pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):  # It has just been closed.
                    links.add(os.readlink(file))
            return {link for link in links if link.startswith("socket:")}

        self.assertEqual(desk.change("subscribe", number, "n > 0")["type"], "ack")
        wait_until(lambda: len(sockets()) == 1, "the client to have one connection")
        before = sockets()
        self.signal_brokers(signal.SIGSTOP)
        try:
            return harness.poll(lambda: before - sockets(), 4)
        finally:
            self.signal_brokers(signal.SIGCONT)

    def test_it_does_not_yet_grow_patient(self):
        self.up("--brokers", 2, "--sites", 1)
        self.await_health()
        with mock.patch.object(harness, "WEIR", str(SECOND_RELEASE)):
            desk = self.subscribe("a1", "desk", "n > 0")
        departures = [self.leaves_a_broker_that_stops(desk, number) for number in range(2, 6)]
        with self.expected_to_fail("left every time"):
            self.assertFalse(all(departures), "the client left every time")


class ReleasedScreen(SecureTest):
    def test_a_released_client_does_not_yet_get_the_keys_that_a_widening_adds(self):
        def quote(venue):
            self.assertEqual(weir("pub", "--server", self.server, "--name", "quotes", "--key", "venue", stdin=json.dumps({"venue": venue})).returncode, 0)

        def types_through(last):
            types = []
            while last not in types:
                types.append(desk.next()["type"])
            return types

        self.up_secure(2, 1)
        acme = self.tenant("add", "acme", "--entitlement", "venue = 'north'")
        quote("south")
        desk = harness.Subscriber(self.spawn(SECOND_RELEASE, "sub", "--server", self.server, "--credential", acme, "--json", "--stdin", "--snapshot",
                                             "--leaves", "venue <> ''", stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(desk.process.stdin.close)
        types_through("snapshot_end")
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        quote("north")
        types = types_through("event")
        types.append(desk.change("unsubscribe", 2)["type"])  # A new snapshot would come before this answer.
        with self.expected_to_fail("'snapshot' not found"):
            self.assertIn("snapshot", types)


class ReleasedStandby(SecureTest):
    def start_publisher(self, credential: str, state: str) -> harness.Subscriber:
        process = self.spawn(SECOND_RELEASE, "pub", "--server", self.server, "--credential", credential, "--name", "exchange",
                             "--sequence", "tick", "--standby", "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        handler = harness.Subscriber(process)
        while handler.lines.get(timeout=harness.PATIENCE)["state"] != state:
            pass
        return handler

    def outcome_of(self, standby: harness.Subscriber) -> str:
        while (line := standby.lines.get(timeout=harness.PATIENCE))["type"] == "status" and line["state"] != "connected":
            pass
        return line.get("code") or line["state"]

    def test_a_released_standby_is_ended_by_a_change_of_public_names(self):
        self.up_secure()
        acme = self.tenant("add", "acme", "--rights", "publish")
        # The second change goes back to a name that exists.
        for rights in "publish,public-names", "publish":
            self.start_publisher(acme, "connected")
            standby = self.start_publisher(acme, "standby")
            self.tenant("set", "acme", "--rights", rights)
            self.assertEqual(self.outcome_of(standby), "forbidden")
        holder, standby = (self.start_publisher(acme, state) for state in ("connected", "standby"))
        holder.process.kill()
        self.assertEqual(self.outcome_of(standby), "connected")

    def test_one_that_slept_through_the_upgrade_is_not_yet_ended(self) -> None:
        with mock.patch.object(harness, "WEIR", str(SECOND_RELEASE)):
            self.up_secure()
            acme = self.tenant("add", "acme", "--rights", "publish")
            self.start_publisher(acme, "connected")
            standby = self.start_publisher(acme, "standby")
            standby.process.send_signal(signal.SIGSTOP)
            self.addCleanup(standby.process.send_signal, signal.SIGCONT)
            stop(self.process)
        self.up_secure()
        self.await_health()
        self.tenant("set", "acme", "--rights", "publish,public-names")
        standby.process.send_signal(signal.SIGCONT)
        outcome = self.outcome_of(standby)
        with self.expected_to_fail("'connected' != 'forbidden'"):
            self.assertEqual(outcome, "forbidden")


if __name__ == "__main__":
    if not (RELEASED.exists() and SECOND_RELEASE.exists()):
        print(f"Skipped, because {RELEASED.parent} lacks a release. Run scripts/build-released in a git clone.")
        sys.exit(SKIPPED)
    unittest.main()
