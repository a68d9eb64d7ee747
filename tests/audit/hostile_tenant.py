"""A tenant attacks while brokers fail, with default quotas in all attacks but one. The honest tenants' records are judged as in every other series."""

import json
import re
import signal
import threading
from pathlib import Path

import filters
from clients import Name, Subscriber
from cluster import holders
from half_failures import NewClients, tenant_numbers
from record import wait_until
from revocation import Revocation
from scenarios import linger

# Each attack in attacker.py, and how its counts show that it has taken hold.
ATTACKS = {"hoard_filters": ("quota_exceeded", 1), "dear_filters": ("quota_exceeded", 1), "never_read": ("changes answered", 8000),
           "flood_names": ("names answered", 4000), "flood_handshakes": ("calls", 2000)}
# A whole default quota of filters takes about `memory_limit`, so it may stop a hoarder before that has to be shed.
WITHOUT_QUOTA = "hoard_without_quota"
ATTACKS[WITHOUT_QUOTA] = ("nothing but being shed", 1)


class Attack:
    """An attack by a new tenant, aimed at `target` first."""

    def __init__(self, cluster, rng, attack, target):
        self.cluster, self.attack, self.tenant, self.counts, self.peak_bytes = cluster, attack, f"hostile{next(tenant_numbers)}", {}, 0
        self.memory_limit = cluster.await_health()["brokers"][0]["report"]["gauges"]["memory_limit_bytes"]
        quota = ["--max-filter-bytes", "0"] if attack == WITHOUT_QUOTA else []
        credential = cluster.order("tenant", "add", self.tenant, "--rights", "publish,subscribe", *quota)
        others = [name for name in cluster.brokers() if name != target]
        addresses = [cluster.nodes[name]["client"] for name in [target, *rng.sample(others, len(others))]]
        self.process = cluster.start_helper("attacker.py", attack, cluster.program, rng.random(), *addresses,
                                            WEIR_CREDENTIAL=credential)
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()
        what, least = ATTACKS[attack]
        wait_until(lambda: self.counts.get(what, 0) >= least or self.tenant in self.tenants_shed(), f"{attack} to take hold", 120)

    def _read(self):
        for line in self.process.stdout:
            self.counts = json.loads(line)

    def tenants_shed(self):
        """The tenants that brokers have refused or unloaded, apart from earlier attackers."""
        logs = "".join(log.read_text(errors="replace") for log in (self.cluster.folder / "logs").glob("*.log"))
        shed = set(re.findall(r"tenant_(?:refused|unloaded) +([^:]+):", logs))
        return sorted(tenant for tenant in shed if tenant == self.tenant or not tenant.startswith("hostile"))

    def measure_memory(self):
        self.cluster.check_alive()
        for name in set(self.cluster.brokers()) & set(self.cluster.running):
            status = Path(f"/proc/{self.cluster.running[name].pid}/status").read_text()
            self.peak_bytes = max(self.peak_bytes, 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1]))

    def end(self):
        """Its sessions stay behind, as absent ones."""
        self.process.stdin.close()
        self.reader.join()
        self.cluster.stop_helper(self.process)
        self.measure_memory()
        self.cluster.record.note("attack", attack=self.attack, tenant=self.tenant, counts=self.counts, shed=self.tenants_shed(),
                                 peak_bytes=self.peak_bytes, memory_limit=self.memory_limit)


def under_attack(cluster, workload, rng, attack):
    """The broker that is attacked has honest sessions, and dies. So the attack moves on to its successors, one of which
    is then paused. Old and new honest clients must be served throughout."""
    status = cluster.await_calm()
    target = rng.choice(sorted({client.broker for client in workload.live(Subscriber)}))
    successors = sorted({backup for primary, backup in holders(status).values() if primary == target})
    hostile = Attack(cluster, rng, attack, target)
    workload.await_progress()
    hostile.measure_memory()
    cluster.kill(target)
    linger(rng, 3, 6)
    workload.await_progress()
    workload.await_stomp_deliveries()
    new_clients = NewClients(cluster, workload, rng)
    cluster.await_two_copies()
    cluster.replace_disk(target)
    cluster.start(target)
    new_clients.come_back()
    cluster.await_status(lambda status: all(broker["up"] and broker["report"]["ready"] for broker in status["brokers"]),
                         f"{target} to be back")
    cluster.send(signal.SIGSTOP, paused := rng.choice(successors or cluster.brokers()))
    linger(rng, 1, 3)
    cluster.send(signal.SIGCONT, paused)
    linger(rng, 2, 4)
    new_clients.leave()
    workload.await_progress()
    hostile.end()


def revocation_misses_a_broker(cluster, workload, rng):
    """A broker cannot reach etcd during a revocation, so the command must name it. Once it can again, it must refuse
    the credential too."""
    cluster.await_calm()
    cluster.cut([broker := rng.choice(cluster.brokers())], cluster.etcd)
    Revocation(cluster, f"dismissed{next(tenant_numbers)}", cut_off=[broker])
    cluster.heal()


def entitlement_changes_in_a_failover(cluster, workload, rng):
    """Every session of the tenant must end and say why: one that is connected, one that is away, and one whose broker has
    just died."""
    tenant = f"demoted{next(tenant_numbers)}"
    credential = cluster.order("tenant", "add", tenant)
    connected, away, orphaned = clients = [
        workload.add(Subscriber, Name(tenant, f"desk{site}", credential), rng.choice(cluster.brokers(site)), standing=filters.draw(rng))
        for site in rng.sample(range(3), 3)]
    workload.await_progress(clients)
    away.stop()
    workload.record.note("may_end", tenant=tenant, code="entitlement_changed")
    cluster.kill(victim := orphaned.broker)
    result = cluster.run("tenant", "set", tenant, "--end-sessions", "--entitlement", "venue = 'north'", "--json")
    workload.record.note("revocation", tenant=tenant, exit=result.returncode, unconfirmed=json.loads(result.stdout)["unconfirmed"],
                         unreachable=[victim], failed=[victim])
    connected.await_end()
    orphaned.await_end()
    cluster.start(victim)
    for client in clients:
        workload.again(client).await_end()


def series(rng, is_long):
    return [*((under_attack, attack) for attack in list(ATTACKS) * (2 if is_long else 1)), (revocation_misses_a_broker,),
            (entitlement_changes_in_a_failover,)]
