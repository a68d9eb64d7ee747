"""Each tenant keeps to its rights and its entitlement, and out of the others' way."""

import json
import os
import select
import signal
import socket
import subprocess
import threading
import unittest
from contextlib import suppress

from harness import WEIR, Subscriber, connect, is_listening, stop, wait_until, weir
from secure_harness import TenantTest, acting_as


def relay(client, server, breaks_before_reply=lambda: False):
    """Copies bytes both ways until either socket closes."""
    with client, server, suppress(OSError):
        while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
            if source is server and breaks_before_reply():
                return
            (server if source is client else client).sendall(data)


class Rights(TenantTest):
    def test_each_right_must_be_granted(self):
        reader, writer = self.tenant("add", "reader"), self.tenant("add", "writer", "--rights", "publish")
        self.assert_fatal(self.session(writer, "s"), "forbidden")
        with acting_as(reader):
            self.assert_refused(weir("pub", "--server", self.server, stdin='{"n": 1}\n'), "no right to publish")
            for command in (["status"], ["drain", "a1"], ["tenant", "list"], ["tenant", "add", "friend"],
                            ["tenant", "set", "reader", "--rights", "administer"]):
                self.assert_refused(weir(*command, "--server", self.server), "right to administer")
        subscriber = self.listen(reader, "s")
        self.assertEqual(self.answers(writer, [{"n": 2}])[0]["type"], "ack")
        self.assertEqual(subscriber.events(1), [{"n": 2}])
        self.tenant("set", "reader", "--rights", "publish")
        self.assert_fatal(subscriber, "forbidden")

    def test_a_publisher_whose_name_changes_with_its_rights_is_told_so(self):
        acme = self.tenant("add", "acme", "--rights", "publish")
        for name, rights in ("first", "publish,public-names"), ("second", "publish"):
            process = self.spawn(WEIR, "pub", "--server", self.server, "--name", name, "--json", "--credential", acme,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self.addCleanup(process.stdin.close)
            publisher = Subscriber(process)
            process.stdin.write('{"n": 1}\n')
            process.stdin.flush()
            self.assertEqual(publisher.next()["type"], "ack")
            self.tenant("set", "acme", "--rights", rights)
            self.assert_fatal(publisher, "forbidden")
            self.assertEqual(self.answers(acme, [{"n": 2}], name)[0]["type"], "ack")

    def test_a_retired_broker_counts_as_stopped_only_from_when_that_is_recorded_until_it_runs_again(self):
        self.tenant("add", "acme")
        staff = self.tenant("add", "staff", "--rights", "administer")
        self.assertEqual(weir("drain", "a3", "--retire", "--server", self.server).returncode, 0)
        self.tenant("revoke", "staff", "--credential", staff)
        os.kill(self.brokers["a3"]["pid"], signal.SIGSTOP)
        try:
            result = weir("tenant", "revoke", "acme", "--json", "--server", self.server)
        finally:
            self.kill("a3")
        self.assertIn("a3", json.loads(result.stdout)["unconfirmed"])
        # A killed process keeps its sockets until the last of its threads has ended.
        wait_until(lambda: not is_listening(self.brokers["a3"]["client"]), "a3's port to close")
        change = ["tenant", "set", "acme", "--rights", "publish", "--server", self.server]
        self.assert_refused(weir(*change), "weir drain a3 --stopped")
        self.assertIn("the retired a3", weir("drain", "a3", "--stopped", "--server", self.server).stdout)
        self.assertEqual(weir(*change).returncode, 0)

        self.brokers["a3"]["pid"] = self.spawn(*self.brokers["a3"]["command"]).pid
        wait_until(lambda: weir("tenant", "list", "--server", self.brokers["a3"]["client"]).returncode == 0, "a3 to admit clients")
        self.kill("a3")
        self.assert_refused(weir(*change), "weir drain a3 --stopped")

    def test_revoking_cuts_those_who_use_that_credential_at_every_broker(self):
        old = self.tenant("add", "acme")
        new = json.loads(self.tenant("issue", "acme", "--json"))
        leaving = [self.listen(old, f"old-{name}", via=name) for name in self.brokers]
        staying = self.listen(new["credential"], "new")
        listed = {tenant["name"]: tenant for tenant in json.loads(self.tenant("list", "--json"))["tenants"]}
        self.assertEqual(listed["acme"]["credentials"][1], new["id"])
        self.tenant("revoke", "acme", listed["acme"]["credentials"][0])
        self.publish("a1", [{"n": 1}])
        for subscriber in [*leaving, self.session(old, "again")]:
            self.assert_fatal(subscriber, "unauthenticated")
        self.assertEqual(staying.events(1), [{"n": 1}])
        self.tenant("revoke", "acme")
        self.assert_fatal(staying, "unauthenticated")

    def test_an_administrator_who_gives_up_the_right_is_told_that_it_worked(self):
        with acting_as(self.tenant("add", "deputy", "--rights", "administer")):
            self.assertIn("in force at every broker", self.tenant("set", "deputy", "--rights", "subscribe"))

    def test_revoking_the_credential_in_use_leaves_no_other_behind(self):
        staff = self.tenant("add", "staff", "--rights", "administer")
        new = json.loads(self.tenant("issue", "operator", "--json"))
        listed = lambda: {it["name"]: it["credentials"] for it in json.loads(self.tenant("list", "--json"))["tenants"]}
        self.assertIn("in force at every broker", self.tenant("revoke", "staff", "--credential", staff))
        self.assertIn("in force at every broker", self.tenant("revoke", "operator", listed()["operator"][0]))
        with acting_as(new["credential"]):
            self.assert_refused(weir("tenant", "revoke", "operator", new["id"], "-s", self.server), "must keep a credential")
            self.assertEqual(listed(), {"operator": [new["id"]], "staff": [], "weir-temporary": []})

    def test_a_change_to_the_callers_own_tenant_is_refused_if_the_caller_is_revoked_meanwhile(self):
        staff = self.tenant("add", "staff", "--rights", "administer")
        listed = lambda: {it["name"]: it for it in json.loads(self.tenant("list", "--json"))["tenants"]}
        host = self.server.split(":")[0]
        slow_link = self.enterContext(socket.create_server((host, 0)))
        command = self.spawn(WEIR, "tenant", "set", "staff", "--rights", "administer,publish", "--credential", staff,
                             "--server", f"{host}:{slow_link.getsockname()[1]}")
        demoted = None
        while command.poll() is None:
            if not select.select([slow_link], [], [], 0.1)[0]:
                continue
            if not demoted and "weir-temporary" in listed():  # The command is about to give its order.
                self.tenant("revoke", "staff")
                self.tenant("set", "staff", "--rights", "subscribe")
                demoted = True
            threading.Thread(target=relay, args=(slow_link.accept()[0], connect(self.server)), daemon=True).start()
        self.assertTrue(demoted)
        self.assertEqual(listed()["staff"]["rights"], ["subscribe"])
        self.assertEqual(command.returncode, 1)

    def test_a_caller_that_its_own_change_locks_out_is_not_told_that_it_was_refused(self):
        host = self.server.split(":")[0]
        terms = lambda name: [(it["credentials"], it["rights"])
                              for it in json.loads(self.tenant("list", "--json"))["tenants"] if it["name"] == name]
        for name, verb, *options in ("revoked", "revoke"), ("demoted", "set", "--rights", "subscribe"):
            with self.subTest(verb), socket.create_server((host, 0)) as link:
                credential = self.tenant("add", name, "--rights", "administer")
                wait_until(lambda: terms(name), "the tenant to be listed")
                before, has_broken = terms(name), threading.Event()

                def breaks_once_the_change_is_made():
                    if has_broken.is_set() or terms(name) == before:
                        return False
                    has_broken.set()
                    return True

                servers = f"{host}:{link.getsockname()[1]},{self.server}"
                command = self.spawn(WEIR, "tenant", verb, name, *options, "--credential", credential, "--server", servers,
                                     stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
                while command.poll() is None:
                    if select.select([link], [], [], 0.1)[0]:
                        ends = link.accept()[0], connect(self.server)
                        threading.Thread(target=relay, args=(*ends, breaks_once_the_change_is_made), daemon=True).start()
                self.assertRegex(command.communicate()[0], "outcome is unknown|is saved|is in force")

    def test_a_command_fails_plainly_if_its_output_cannot_be_written(self):
        for command in (["tenant", "add", "acme"], ["status", "--json"]):  # Less than a buffer, and more.
            with open("/dev/full", "w") as full:
                result = subprocess.run([WEIR, *command, "-s", self.server], stdout=full, stderr=subprocess.PIPE, text=True)
            self.assertEqual(result.returncode, 1, result.stderr)
            self.assertIn("cannot write", result.stderr)

    def test_an_empty_argument_is_not_taken_for_a_missing_one(self):
        self.tenant("add", "acme", "--entitlement", "n > 0", "--max-sessions", "010", "--max-publishers", "+011")
        before = self.tenant("list")
        for command in (["revoke", "acme"], ["set", "acme", "--entitlement"], ["add", "other", "--entitlement"],
                        ["set", "acme", "--max-sessions"]):
            with self.subTest(command):
                self.assert_refused(weir("tenant", *command, "", "--server", self.server), "must not be empty")
        self.assertIn("most sessions: 10 ", before)
        self.assertIn("most publishers: 11 ", before)

    def test_the_operator_can_delete_a_session_with_the_longest_name(self):
        tenant, name = "t" * 32, "n" * 128
        credential = self.tenant("add", tenant)
        session = self.listen(credential, name)
        delete = "session", "delete", "--server", self.server
        self.assert_refused(weir(*delete, f"{tenant}/{name}", "--credential", credential), "invalid_name")
        self.assert_refused(weir(*delete, f"t/{name}n"), "invalid_name")
        self.assertIn("is deleted", weir(*delete, f"{tenant}/{name}").stdout)
        self.assert_fatal(session, "session_deleted")

    def test_the_operator_cannot_be_given_a_limit_on_connections(self):
        self.assert_refused(weir("tenant", "set", "operator", "--max-connections", "1", "--server", self.server),
                            "could lock it out")
        self.tenant("set", "operator", "--max-connections", "0")

    def test_the_first_operator_credential_can_be_replaced_but_not_lost(self):
        self.assert_refused(weir("tenant", "revoke", "operator", "--server", self.server), "must keep a credential")
        self.assert_refused(weir("tenant", "add", "operator", "--server", self.server), "exists already")
        new = self.tenant("issue", "operator")
        self.tenant("revoke", "operator", json.loads(self.tenant("list", "--json"))["tenants"][0]["credentials"][0])
        stop(self.process)
        self.up()
        self.assert_refused(weir("tenant", "list", "--server", self.server), "unauthenticated")
        with acting_as(new):
            self.assertIn("administer", self.tenant("list"))


class Entitlements(TenantTest):
    NORTH, SOUTH = {"venue": "north", "n": 1}, {"venue": "south", "n": 2}

    def test_it_confines_subscriptions_through_changes_and_failover(self):
        acme = self.tenant("add", "acme", "--entitlement", "venue = 'north'")
        subscriber = self.session(acme, "s")
        home = self.home_of(subscriber)
        self.assertEqual(subscriber.change("subscribe", 1, "n > 0) OR (n > 0")["code"], "invalid_filter")
        self.assertEqual(subscriber.change("subscribe", 1, "venue = 'south'")["type"], "ack")
        self.assertEqual(subscriber.change("modify", 1, "venue = 'south' OR n > 0")["type"], "ack")
        self.publish("a1", [self.SOUTH, {"n": 3}, self.NORTH])
        self.assertEqual(subscriber.events(1), [self.NORTH])
        self.await_health()
        self.kill(home)
        self.publish(next(name for name in self.brokers if name != home), [self.SOUTH, self.NORTH])
        self.assertEqual(subscriber.events(1), [self.NORTH])

    def test_explain_knows_of_it_and_other_tenants_may_not_ask(self):
        acme = self.tenant("add", "acme", "--rights", "publish,subscribe", "--entitlement", "venue = 'north'")
        stop(self.listen(acme, "s", "n > 0").process)
        self.answers(acme, [self.NORTH], name="desk")
        question = ("explain", "--server", self.server, "--session", "acme/s", "--publisher", "acme/desk", "--json")
        for event, passes in ((self.NORTH, True), (self.SOUTH, False)):
            self.assertEqual(json.loads(weir(*question, json.dumps(event)).stdout)["hops"][-1]["passes"], passes)
        with acting_as(self.tenant("add", "rival")):
            self.assert_refused(weir(*question, json.dumps(self.NORTH)), "there is no session")

    def test_it_bounds_what_is_published(self):
        acme = self.tenant("add", "acme", "--rights", "publish", "--entitlement", "venue = 'north'")
        subscriber = self.listen(self.operator, "s")
        answers = self.answers(acme, [self.SOUTH, {"n": 3}, self.NORTH])
        self.assertEqual([answer.get("code") for answer in answers], ["forbidden", "forbidden", None])
        self.assertEqual(subscriber.events(1), [self.NORTH])

    def test_changing_it_ends_every_session_until_that_is_deleted(self):
        acme = self.tenant("add", "acme", "--entitlement", "venue = 'north'")
        present, away = self.listen(acme, "present"), self.listen(acme, "away")
        stop(away.process)
        self.assert_refused(weir("tenant", "set", "acme", "--entitlement", "n >", "-s", self.server), "invalid_filter")
        self.assert_refused(weir("tenant", "set", "acme", "--entitlement", "venue = 'south'", "-s", self.server), "--end-sessions")
        self.tenant("set", "acme", "--max-changes", 1000)  # Other terms leave sessions alone.
        self.publish("a1", [self.NORTH])
        self.assertEqual(present.events(1), [self.NORTH])
        self.tenant("set", "acme", "--end-sessions", "--entitlement", "venue = 'south'")
        self.publish("a1", [self.NORTH, self.SOUTH])
        self.assert_fatal(present, "entitlement_changed")
        for _ in range(2):
            self.assert_fatal(self.session(acme, "away"), "entitlement_changed")
        with acting_as(acme):
            self.assertEqual(weir("session", "delete", "away", "--server", self.server).returncode, 0)
        afresh = self.listen(acme, "away")
        self.publish("a1", [self.NORTH, self.SOUTH])
        self.assertEqual(afresh.events(1), [self.SOUTH])

    def test_widening_it_keeps_every_session_and_applies_only_to_later_events(self):
        acme = self.tenant("add", "acme", "--entitlement", "venue = 'north'")
        present, away = self.listen(acme, "present"), self.listen(acme, "away")
        stop(away.process)
        rounds = [[{"venue": venue, "n": n} for venue in ("east", "south", "north")] for n in (1, 2, 3)]
        self.publish("a1", rounds[0])
        self.tenant("set", "acme", "--entitlement", "venue IN ('north', 'south')")
        self.publish("a1", rounds[1])
        self.tenant("set", "acme", "--no-entitlement")
        self.publish("a1", rounds[2])
        owed = rounds[0][2:] + rounds[1][1:] + rounds[2]
        self.assertCountEqual(present.events(6), owed)
        self.assertCountEqual(self.session(acme, "away").events(6), owed)

    def test_a_widening_in_a_busy_feed_is_at_the_same_point_for_the_sessions_next_process(self):
        acme = self.tenant("add", "acme", "--entitlement", "tier < 1")
        reader, is_over, seen = self.listen(acme, "algo"), threading.Event(), {}
        feed = self.spawn(WEIR, "pub", "--server", self.server, "--name", "feed", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)

        def publish():
            with feed.stdin:
                for n, _ in enumerate(iter(lambda: is_over.wait(0.0005), True)):
                    print(json.dumps({"n": n, "tier": n % 5}), file=feed.stdin, flush=True)
        publisher = threading.Thread(target=publish)
        publisher.start()
        self.addCleanup(publisher.join)
        self.addCleanup(is_over.set)
        for tier in range(1, 5):
            self.tenant("set", "acme", "--entitlement", f"tier <= {tier}")
            reader.process.kill()
            while (line := reader.next())["type"] != "ended":
                seen.setdefault(line["attributes"]["n"])
            reader, count = self.session(acme, "algo"), len(seen)
            while len(seen) < count + 50:
                seen.setdefault(reader.events(1)[0]["n"])
            self.assertEqual(list(seen), sorted(seen), "an event came for the first time after a later one")


class Isolation(TenantTest):
    def setUp(self):
        super().setUp()
        self.acme, self.rival = (self.tenant("add", name, "--rights", "publish,subscribe") for name in ("acme", "rival"))

    def test_no_tenant_can_resume_fence_or_delete_the_session_of_another(self):
        victim = self.listen(self.acme, "algo", "n = 1")
        # Subscription 1 would be a duplicate if any of these had reached the victim's session.
        others = [self.listen(credential, name, "n = 2")
                  for credential in (self.rival, self.operator) for name in ("algo", "acme/algo", "../acme/algo")]
        self.publish("a1", [{"n": 1}, {"n": 2}])
        self.assertEqual([other.events(1) for other in others], [[{"n": 2}]] * 6)
        with acting_as(self.rival):
            for name in ("algo", "acme/algo"):
                for outcome in ("is deleted", "nothing was deleted"):  # The first time, it has one of its own.
                    result = weir("session", "delete", name, "--server", self.server)
                    self.assertEqual(result.returncode, 0)
                    self.assertIn(outcome, result.stdout)
        self.publish("a1", [{"n": 1}])
        self.assertEqual(victim.events(2), [{"n": 1}] * 2)
        self.assertEqual(weir("session", "delete", "acme/algo", "--server", self.server).returncode, 0)
        self.assert_fatal(victim, "session_deleted")

    def test_publishers_of_one_name_stay_apart_and_the_name_stays_secret(self):
        subscriber = self.listen(self.rival, "s")
        ids = []
        for credential in (self.acme, self.rival, self.operator, self.acme):
            ids.append(self.answers(credential, [{"n": len(ids)}], name="secret-desk")[0]["id"])
            self.assertEqual(subscriber.next()["id"], ids[-1])
        names, numbers = zip(*(event_id.split(":") for event_id in ids))
        self.assertEqual(numbers, ("1", "1", "1", "2"))
        self.assertEqual((len(set(names)), names[2], names[3]), (3, "secret-desk", names[0]))
        self.assertNotRegex(names[0], "acme|secret")
        self.assertFalse(self.answers(self.rival, [{"n": 9}], name=names[0])[0]["id"].startswith(names[0]))
        self.assert_refused(weir("pub", "-s", self.server, "--name", names[0], stdin='{"n": 9}\n'), "invalid_name")


if __name__ == "__main__":
    unittest.main()
