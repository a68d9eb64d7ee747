"""All the clients of a run: two tenants, which under security use the very same names."""

import dataclasses
import signal
import subprocess
import time

import filters
from clients import Name, Publisher, Subscriber
from record import PATIENCE, Stuck, wait_until
from stomp_client import StompSubscriber

TENANTS = {"acme": "venue = 'north'", "zenith": None}


class Workload:
    def __init__(self, cluster, rng):
        self.cluster, self.record, self.rng = cluster, cluster.record, rng
        self.everyone, self.stomp, self.bench = [], [], None
        self.credentials = {tenant: self.enrol(tenant) for tenant in TENANTS if cluster.secure}

    def enrol(self, tenant):
        entitlement = ["--entitlement", TENANTS[tenant]] if TENANTS[tenant] else []
        return self.cluster.order("tenant", "add", tenant, "--rights", "publish,subscribe", *entitlement)

    def name(self, tenant, name):
        if self.cluster.secure:
            return Name(tenant, name, self.credentials[tenant], TENANTS[tenant])
        return Name(tenant, f"{tenant}-{name}")

    def add(self, kind, name, via=None, **options):
        via = via or self.rng.choice(self.cluster.brokers())
        self.everyone.append(kind(self.cluster, name, via, self.rng.random(), **options))
        return self.everyone[-1]

    def again(self, client):
        """Starts another process under the same name. A temporary session ends with its process, so the next is a new one."""
        name = client.name
        return self.add(type(client), dataclasses.replace(name, life=name.life + 1) if name.name.startswith("~") else name)

    def live(self, kind=object):
        return [client for client in self.everyone if isinstance(client, kind) and client.process.poll() is None]

    def gather(self, suffix=""):
        brokers = self.cluster.brokers()
        for index, via in enumerate(brokers):
            tenant = list(TENANTS)[index % 2]
            self.add(Publisher, self.name(tenant, f"feed{index // 2}{suffix}"), via)
            self.add(Subscriber, self.name(tenant, f"desk{index // 2}{suffix}"), via, standing=filters.draw(self.rng))
        self.recorder = self.add(Subscriber, self.name("zenith", "recorder" + suffix), standing=filters.EVERYTHING).name
        self.stomp = [StompSubscriber(self.cluster, self.name(tenant, "web" + suffix), self.rng.random(), "level < 30")
                      for tenant in TENANTS]
        wait_until(lambda: all(client.is_subscribed for client in self.stomp), "STOMP's receipts")
        self.await_progress()

    def await_progress(self, clients=None):
        """Waits until each client has the answer to a request that it has yet to send."""
        for client, is_answered in [(client, client.await_answer()) for client in clients or self.live()]:
            wait_until(is_answered, f"an answer for {client.actor}")

    def await_stomp_deliveries(self):
        for client, before in [(client, client.events) for client in self.stomp]:
            wait_until(lambda: client.events > before, f"a delivery to {client.actor}")

    def settle(self):
        """Stops the load until all that is owed must have come, and says so in the record."""
        clients = self.live()
        for client in clients:
            client.busy = False
        time.sleep(0.3)
        for client in clients:
            wait_until(lambda: client.answered == client.sent or client.fatal, f"the last answer for {client.actor}")
        # Nothing obliges a broker to hurry, so wait for a last change's answer, and then for quiet.
        for client in self.live(Subscriber):
            sent, client.extra = client.sent, 1
            wait_until(lambda: client.answered > sent or client.fatal, f"the last answer for {client.actor}")
        counts = None
        while counts != (counts := [client.events for client in clients + self.stomp]):
            time.sleep(2)
        self.record.note("settled")
        for client in clients:
            client.busy = True

    def start_bench(self, load=("--scale", "0.004"), thorough=("--check-all", "--threads", "1")):
        with open(self.cluster.folder / "logs" / "bench.log", "a") as log:
            self.bench = subprocess.Popen(
                [self.cluster.program, "bench", "--cluster", self.cluster.plan_folder / "cluster.json", "--json",
                 *load, "--seconds", "0", "--seed", str(self.rng.randint(1, 10**9)), *thorough,
                 "--patience", str(PATIENCE)], stdout=subprocess.PIPE, stderr=log, text=True)

    def finish_bench(self, noted_as="bench"):
        if self.bench.poll() is not None:
            raise Stuck("weir bench ended early")
        self.bench.send_signal(signal.SIGINT)
        report = self.bench.communicate(timeout=2 * PATIENCE)[0].splitlines()
        self.record.note(noted_as, status=self.bench.returncode, report=report[-1] if report else "")

    def close(self):
        for client in self.stomp + self.everyone:
            client.stop()
        if self.bench:
            self.bench.kill()
