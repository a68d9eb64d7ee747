"""An operator's commands outlast a short failure of etcd, and are safe to carry out twice."""

import json
import os
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from harness import PATIENCE, WEIR, wait_until, weir
from secure_harness import SecureTest

sys.path.append(str(Path(__file__).resolve().parents[1] / "audit"))
import wire


class Orders(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=3, sites=3)

    def tenants(self):
        return {tenant["name"]: tenant for tenant in json.loads(self.tenant("list", "--json"))["tenants"]}

    def give_orders_during(self, fault, then=lambda: None):
        for name in ("revoked", "reset"):
            self.tenant("add", name)
        credential = self.tenants()["revoked"]["credentials"][0]
        self.await_health()
        fault()
        orders = [["tenant", "add", f"new-{name}", "--server", broker["client"]] for name, broker in self.brokers.items()]
        orders += [[*order, "--server", self.server] for order in (
            ["tenant", "revoke", "revoked", credential], ["tenant", "set", "reset", "--max-sessions", 7], ["drain", "a1", "--undo"])]
        commands = [self.spawn(WEIR, *order, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) for order in orders]
        then()
        outputs = [command.communicate(timeout=PATIENCE)[0] for command in commands]
        for order, command, output in zip(orders, commands, outputs):
            self.assertEqual(command.returncode, 0, f"{order}: {output}")
        wait_until(lambda: all(f"new-{name}" in self.tenants() for name in self.brokers), "a1 to hear of the new tenants")
        tenants = self.tenants()
        self.assertEqual([len(tenants[f"new-{name}"]["credentials"]) for name in self.brokers], [1, 1, 1])
        self.assertEqual((tenants["revoked"]["credentials"], tenants["reset"]["sessions"]), ([], 7))

    def signal_etcd(self, number, members):
        for member in self.etcd[:members]:
            os.kill(member["pid"], number)

    def test_they_outlast_the_death_of_a_member(self):
        self.give_orders_during(lambda: self.signal_etcd(signal.SIGKILL, 1))

    def test_they_outlast_a_silence_that_the_broker_gives_up_on(self):
        def resume():
            time.sleep(6)  # A broker waits 5 s for etcd.
            self.signal_etcd(signal.SIGCONT, 3)

        self.give_orders_during(lambda: self.signal_etcd(signal.SIGSTOP, 3), resume)

    def test_a_recovery_is_refused_once_its_command_has_voided_it(self):
        self.await_health()
        with wire.Connection(self.server, os.environ["WEIR_CA"], self.operator, PATIENCE) as connection:
            def ask(**request):
                connection.send(wire.frame(wire.ASK, 1, json.dumps(request | {"log": "stream-0"}).encode()))
                reply = connection.next(wire.REPLY)[1]
                return json.loads(reply[reply.index(b'{"'):])

            seen = ask(op="placement")
            self.assertEqual(ask(op="settle", revision=seen["revision"]), {"order": 0})
            self.assertEqual(ask(op="recover", empty=True, **seen)["error"]["code"], "conflict")
        self.await_health()

    def test_a_revocation_may_be_repeated_but_a_mistyped_id_is_refused(self):
        self.tenant("add", "acme")
        self.assert_refused(weir("tenant", "revoke", "acme", "00000000", "--server", self.server), "no credential 00000000")
        order = {"op": "tenant", "action": "revoke", "name": "acme", "id": self.tenants()["acme"]["credentials"][0]}
        with wire.Connection(self.server, os.environ["WEIR_CA"], self.operator, PATIENCE) as connection:
            def ask(**more):
                connection.send(wire.frame(wire.ASK, 1, json.dumps(order | more).encode()))
                return connection.next(wire.REPLY)[1]

            def conditions():
                reply = ask(action="refresh")
                return json.loads(reply[reply.index(b'{"'):])

            self.assertNotIn(b"error", ask(dry_run=True))
            self.assertEqual(self.tenants()["acme"]["credentials"], [order["id"]])
            for _ in range(2):
                self.assertNotIn(b"error", ask(checked=True, **conditions()))
        self.assertEqual(self.tenants()["acme"]["credentials"], [])

    def test_the_command_that_revokes_one_credential_may_be_given_again(self):
        self.tenant("add", "acme")
        revoked = json.loads(self.tenant("issue", "acme", "--json"))["id"]
        for _ in range(2):
            self.assertIn("in force at every broker", self.tenant("revoke", "acme", revoked))
        self.assertEqual(len(self.tenants()["acme"]["credentials"]), 1)
        self.assert_refused(weir("tenant", "revoke", "acme", "00000000", "--server", self.server), "no credential 00000000")


if __name__ == "__main__":
    unittest.main()
