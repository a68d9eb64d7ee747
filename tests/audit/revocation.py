"""Revokes a credential, and records what the command said and what each broker then does with that credential."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

import wire
from record import PATIENCE, Stuck, wait_until


class Revocation:
    """The revocation of the credential of a new tenant, which has a connection open at a healthy broker. The command
    must name the brokers that are dead or `cut_off` from etcd. It may name one whose disk is failing, and no other."""

    def __init__(self, cluster, tenant, cut_off=()):
        self.cluster, self.tenant, began = cluster, tenant, time.monotonic()
        self.credential = cluster.order("tenant", "add", tenant)
        unreachable = [name for name in cluster.brokers() if name not in cluster.running or name in cut_off]
        failed = unreachable + sorted(cluster.failing_disks)
        witness = next(name for name in cluster.brokers() if name not in failed)
        with wait_until(lambda: self._let_in(witness), f"{witness} to take the credential of {tenant}") as connection:
            result = cluster.run("tenant", "revoke", tenant, "--json")
            if not result.stdout:
                raise Stuck(f"weir tenant revoke {tenant} failed: {result.stderr}")
            self.unconfirmed = json.loads(result.stdout)["unconfirmed"]
            cluster.record.note("revocation", tenant=tenant, exit=result.returncode, unconfirmed=self.unconfirmed,
                                unreachable=unreachable, failed=failed, was_cut=self._is_cut(connection))
        self.confirmed = [name for name in cluster.brokers() if name not in self.unconfirmed]
        self.try_at(self.confirmed)
        cluster.revocations.append(self)
        self.seconds = time.monotonic() - began

    def _let_in(self, broker):
        """A connection that the broker has welcomed, or None."""
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            connection = cleanup.enter_context(self._connect(broker))
            if connection.next(wire.WELCOME, wire.ENDED)[0] == wire.WELCOME:
                cleanup.pop_all()
                return connection
        return None

    def _connect(self, broker):
        return wire.Connection(self.cluster.nodes[broker]["client"], self.cluster.ca, self.credential, PATIENCE)

    @staticmethod
    def _is_cut(connection):
        """A connection that is left open goes on getting heartbeats."""
        deadline = time.monotonic() + PATIENCE
        try:
            while time.monotonic() < deadline:
                connection.receive()
        except OSError as failure:
            return not isinstance(failure, TimeoutError)
        return False

    def _answer_of(self, broker):
        try:
            with self._connect(broker) as connection:
                return "welcomed" if connection.next(wire.WELCOME, wire.ENDED)[0] == wire.WELCOME else "refused"
        except OSError:
            return "no answer"

    def try_at(self, brokers):
        with ThreadPoolExecutor(len(brokers)) as pool:
            answers = dict(zip(brokers, pool.map(self._answer_of, brokers)))
        self.cluster.record.note("revoked_credential_offered", tenant=self.tenant, answers=answers)
