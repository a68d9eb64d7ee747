"""Clients of 0.3.0 work with this build's brokers. Programs of earlier releases are refused, and say what to do."""

import json
import os
import select
import signal
import subprocess
from unittest import mock

import gap_harness
import harness
from harness import stop, wait_until, weir
from release_harness import FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, UpgradeTest, main
from secure_harness import SecureTest, acting_as


class ClientsOfProtocol1(UpgradeTest):
    def check_refusals(self, is_secure):
        self.start(is_secure)
        server = ["--server", self.brokers["a1"]["client"]]
        desk = self.subscribe("a1", "desk", "n > 0")
        for self.release in FIRST_RELEASE, SECOND_RELEASE:
            for command in ["pub"], ["sub", "--session", "desk"], ["session", "delete", "desk"], ["status"]:
                with self.subTest((self.release.name, command)), self.released():
                    result = weir(*command, *server, stdin='{"n": 1}\n')
                    self.assertEqual(result.returncode, 1)
                    self.assertIn("upgrade the client, or its library, to Weir 0.3.0 or later", result.stdout + result.stderr)
        self.publish("a1", [{"n": 2}])
        self.assertEqual(desk.events(1), [{"n": 2}], "they have published nothing, and fenced nobody")

    def test_they_are_refused_without_security(self):
        self.check_refusals(is_secure=False)

    def test_they_are_refused_with_security(self):
        self.check_refusals(is_secure=True)


class BrokersOfProtocol1(UpgradeTest):
    def check_refusals(self):
        with self.released():
            self.start()
            desk = self.subscribe("a1", "desk", "n > 0")
            holder = harness.Subscriber(self.spawn(self.release, "pub", "--server", self.brokers["a1"]["client"], "--name", "feed",
                                                   "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(holder.process.stdin.close)

        def publish(number):
            print(json.dumps({"n": number}), file=holder.process.stdin, flush=True)
            self.assertEqual(holder.next()["type"], "ack")

        publish(2)
        feed, session = ["pub", "--name", "feed"], ["sub", "--session", "desk"]
        for command in (feed, [*feed, "--sequence", "n"], [*feed, "--standby"], session, [*session, "--create"],
                        ["sub", "--session", "new", "--resume"], ["sub", "--from", "feed:1", "n > 0"], ["drain", "a3"]):
            with self.subTest(command):
                result = weir(*command, "--server", self.brokers["a1"]["client"], stdin='{"n": 1}\n')
                self.assertEqual(result.returncode, 1)
                self.assertIn("this broker speaks version 1 of Weir's client protocol", result.stdout + result.stderr)
        publish(3)
        self.assertEqual(desk.events(2), [{"n": 2}, {"n": 3}], "they have published nothing, and fenced nobody")

    def test_the_first_release_refuses_our_clients(self):
        self.check_refusals()

    def test_so_does_the_second(self):
        self.release = SECOND_RELEASE
        self.check_refusals()


class ClientOfTheLastRelease(UpgradeTest):
    release = THIRD_RELEASE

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

    def test_without_security(self):
        self.use(is_secure=False)

    def test_with_security(self):
        self.use(is_secure=True)

    def test_it_gets_an_array_as_its_json(self):
        self.up("--brokers", 2)
        with self.released():
            desk = self.subscribe("a1", "desk", "'halt' IN tags")
        self.publish("a1", [{"tags": ["late"]}, {"tags": ["late", "halt"], "note": "a long string", "$payload": "p"}])
        self.assertEqual(desk.events(1), [{"tags": '["late","halt"]', "note": "a long string", "$payload": "p"}])

    def test_it_gets_nothing_again_that_a_new_one_has_confirmed(self):
        self.up("--brokers", 2)
        session = ["sub", "--server", self.brokers["a1"]["client"], "--session", "desk", "--json"]
        stop(self.subscribe("a1", "desk", "n >= 0").process)
        self.publish("a1", [{"n": n} for n in range(10)])
        self.assertEqual(weir(*session, "--count", 3).returncode, 0)
        successor = harness.Subscriber(self.spawn(self.release, *session, stdout=subprocess.PIPE))
        self.assertEqual(successor.events(7), [{"n": n} for n in range(3, 10)])

    def test_it_goes_on_running_through_the_upgrade_of_its_brokers(self):
        with self.released():
            self.start()
            desk = self.subscribe("a1", "desk", "n > 0")
            feed = harness.Subscriber(self.spawn(self.release, "pub", "--server", self.brokers["a2"]["client"], "--name", "feed",
                                                 "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(feed.process.stdin.close)
        for number in 1, 2:
            print(json.dumps({"n": number}), file=feed.process.stdin, flush=True)
            self.assertEqual(feed.next()["type"], "ack")
            self.assertEqual(desk.events(1), [{"n": number}])
            if number == 1:
                stop(self.process)
                self.start()

    def test_it_sends_again_what_a_full_queue_has_dropped(self):
        self.up_secure(2, 1, "--set", "pending_bytes=1MiB")
        acme = self.tenant("add", "acme", "--rights", "publish,subscribe", "--max-event-bytes", 2_000_000)
        desk = self.listen(acme, "desk")
        feeds, numbers = range(4), list(range(1, 201))
        for feed in feeds:
            path = self.folder / f"feed-{feed}"
            path.write_text("".join(json.dumps({"feed": feed, "n": n, "padding": "x" * 10_000}) + "\n" for n in numbers))
            self.spawn(self.release, "pub", "--server", self.server, "--credential", acme, "--name", path.name, "--sequence", "n",
                       stdin=self.enterContext(path.open()))
        events = desk.events(len(feeds) * len(numbers))
        for feed in feeds:
            self.assertEqual([event["n"] for event in events if event["feed"] == feed], numbers)
        metrics = "".join(self.https(broker["http"], "/metrics", f"Bearer {self.operator}")[1] for broker in self.brokers.values())
        self.assertRegex(metrics, r"(?m)^weir_bytes_to_resend_total\S* [1-9]")

    def stop_a_session_at_a_gap(self):
        self.start(is_secure=True, sites=3)
        stop(self.subscribe("b1", "desk", "n > 0").process)
        gap_harness.GapTest.lose_event_1_and_publish_2(self)
        self.assert_fatal(self.resume("b1", "desk"), "data_lost")

    def test_it_accepts_a_gap_and_keeps_its_filters(self):
        self.stop_a_session_at_a_gap()
        with self.released():
            self.assertEqual(self.resume("b1", "desk", "--accept-gap").events(1), [{"n": 2}])

    def test_its_brokers_accept_no_gap_with_filters_that_they_would_apply_too_late(self):
        with self.released():
            self.stop_a_session_at_a_gap()
        self.assert_fatal(self.resume("b1", "desk", "--accept-gap", "n < 0"), "data_lost")
        self.assertEqual(self.resume("b1", "desk", "--accept-gap").events(1), [{"n": 2}])

    def test_it_gets_the_keys_that_a_widening_adds(self):
        self.start(is_secure=True)
        self.server = self.brokers["a1"]["client"]
        acme = self.tenant("add", "acme", "--entitlement", "venue = 'north'")
        self.assertEqual(weir("pub", "--server", self.server, "--name", "quotes", "--key", "venue", stdin='{"venue": "south"}').returncode, 0)
        with self.released():
            desk = harness.Subscriber(self.spawn(self.release, "sub", "--server", self.server, "--credential", acme, "--json", "--stdin",
                                                 "--snapshot", "--leaves", "venue <> ''", stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            self.addCleanup(desk.process.stdin.close)
            self.assertEqual([desk.next()["type"] for _ in range(2)], ["ack", "snapshot_end"])
            self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        row = desk.next()
        self.assertEqual((row["type"], row["attributes"]), ("snapshot", {"venue": "south"}))


class ClientOfTheLastReleaseThroughARestore(UpgradeTest):
    release = THIRD_RELEASE

    def told_to_an_absent_session(self, command, request):
        cluster, backup = self.folder / "cluster", self.folder / "backup"
        self.start()
        stop(self.subscribe("a2", "absent", "n > 0").process)
        running = harness.Subscriber(self.spawn(self.release, *command, "--json", "--server", self.brokers["a1"]["client"],
                                                stdin=subprocess.PIPE, stdout=subprocess.PIPE))

        def ask(number):
            print(json.dumps(request | {"id": number}), file=running.process.stdin, flush=True)
            self.assertEqual(running.next()["type"], "ack")

        ask(1)
        stop(self.process)
        subprocess.run(["cp", "-a", "--sparse=always", cluster, backup], check=True)
        self.start()
        ask(2)
        self.send("feed-1", 1)
        stop(self.process)
        cluster.rename(self.folder / "replaced")
        backup.rename(cluster)
        self.pass_for_a_power_cut()
        self.start()
        self.assert_fatal(running, "data_lost")
        wait_until(lambda: "names_lost" in weir("status", "--json", "--server", self.brokers["a2"]["client"]).stdout,
                   "the restore to be noticed")
        self.send("feed-1", 2)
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
        self.start()
        stop(self.process)
        subprocess.run(["cp", "-a", "--sparse=always", cluster, backup], check=True)
        self.start()
        if is_revealed:
            self.subscribe("a1", "witness", "n > 0")
        with self.released():
            newer = self.subscribe("a1", "newer", "n > 0")
        newer.process.send_signal(signal.SIGSTOP)
        self.addCleanup(newer.process.send_signal, signal.SIGCONT)
        stop(self.process)
        cluster.rename(self.folder / "replaced")
        backup.rename(cluster)
        self.pass_for_a_power_cut()
        self.start()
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
        self.start()
        with self.released():
            away = self.subscribe("a1", "away", "n > 0")
        away.process.send_signal(signal.SIGSTOP)
        self.addCleanup(away.process.send_signal, signal.SIGCONT)
        stop(self.process)
        self.start()
        deletion = weir("session", "delete", "away", "--server", self.brokers["a1"]["client"])
        self.assertEqual(deletion.returncode, 0, deletion.stderr)
        away.process.send_signal(signal.SIGCONT)
        self.assertEqual(away.next().get("code"), "session_deleted")


class StandbyOfTheLastRelease(SecureTest):
    def start_publisher(self, credential: str, state: str) -> harness.Subscriber:
        process = self.spawn(THIRD_RELEASE, "pub", "--server", self.server, "--credential", credential, "--name", "exchange",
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

    def test_it_is_ended_by_a_change_of_public_names(self):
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

    def test_one_that_slept_through_the_upgrade_is_ended_too(self) -> None:
        with mock.patch.object(harness, "WEIR", str(THIRD_RELEASE)):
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
        self.assertEqual(self.outcome_of(standby), "forbidden")


if __name__ == "__main__":
    main()
