"""The brokers of one site are up to a second's round trip from the other brokers, from etcd and from every client, at
default settings. Other faults come on top of that."""

import signal
import socket
import time

from clients import Publisher, Subscriber
from cluster import holders
from half_failures import take_status_at_its_word
from record import Stuck
from scenarios import all_but, linger

FAR_SITE, FAR_BROKERS = 1, "127.2.0.0/25"  # That site's etcd member is outside it, as docs/deploying.md advises.
LONGEST_MS = 1000


def set_round_trip(cluster, round_trip_ms):
    if cluster.long_path:
        cluster.stop_helper(cluster.long_path)
    cluster.long_path = cluster.start_helper("delay_packets.py", FAR_BROKERS, round_trip_ms, WEIR_TEST_NAMESPACE="1")
    if not cluster.long_path.stdout.readline():
        raise Stuck("packets cannot be delayed here")
    began = time.monotonic()
    with socket.socket() as probe:  # A refusal takes a round trip too.
        probe.connect_ex((cluster.nodes[cluster.brokers(FAR_SITE)[0]]["host"], 1))
    cluster.record.note("round_trip", wanted_ms=round_trip_ms, measured_ms=1000 * (time.monotonic() - began))


def stream_holders(cluster, rng, side):
    """The primary and backup of a stream that is `far` or `near`."""
    pairs = [pair for log, pair in sorted(holders(cluster.await_health()).items())
             if log.startswith("stream") and (cluster.site_of(pair[0]) == FAR_SITE) == (side == "far")]
    return rng.choice(pairs)


def primary_dies(cluster, workload, rng, side):
    """Its subscribers die with it, with a round trip's worth of changes unanswered. It returns with an old disk."""
    primary, _ = stream_holders(cluster, rng, side)
    cluster.copy_disk(primary)
    linger(rng, 1, 2)
    cluster.await_health()
    cluster.kill(primary)
    for client in workload.live(Subscriber):
        if client.broker == primary:
            client.stop()
            workload.again(client)
    workload.await_progress()
    cluster.replace_disk(primary, old=True)
    cluster.start(primary)


def far_primary_pauses(cluster, workload, rng):
    """Its neighbours depose it before the other sites have missed it. It wakes while that news is on its way, and
    second processes have taken over some names meanwhile."""
    primary, _ = stream_holders(cluster, rng, "far")
    is_far = lambda client: client.broker in cluster.brokers(FAR_SITE)
    first = [max(workload.live(kind), key=is_far) for kind in (Publisher, Subscriber)]
    cluster.send(signal.SIGSTOP, primary)
    for client in first:
        workload.again(client)
    linger(rng, 1, 4)
    cluster.send(signal.SIGCONT, primary)
    for client in first:
        client.await_end()


def long_link_breaks(cluster, workload, rng, one_way):
    """Between a far broker and a near one that use it. Everyone must go on while it is broken."""
    links = [(broker["name"], link["peer"]) for broker in cluster.await_health()["brokers"] for link in broker["report"]["links"]
             if link["role"] in ("stream", "relay")
             and (cluster.site_of(broker["name"]) == FAR_SITE) != (cluster.site_of(link["peer"]) == FAR_SITE)]
    this, that = rng.sample(rng.choice(sorted(links)), 2)
    cluster.cut([this], [that], one_way)
    linger(rng, 3, 5)
    workload.await_progress()
    workload.record.note("link_was_broken")
    cluster.heal()


def far_site_is_cut_off(cluster, workload, rng):
    """One of its brokers crashes and restarts meanwhile."""
    inside = cluster.brokers(FAR_SITE)
    cluster.cut(inside, all_but(cluster, *inside))
    linger(rng, 1, 3)
    cluster.kill(victim := rng.choice(inside))
    linger(rng, 1, 3)
    cluster.start(victim)
    cluster.heal()


def path_changes_length(cluster, workload, rng):
    """It is short for long enough that brokers expect that. Then it is long again, just as a far primary dies."""
    primary, _ = stream_holders(cluster, rng, "far")
    set_round_trip(cluster, rng.choice([20, 200]))
    linger(rng, 4, 6)
    set_round_trip(cluster, LONGEST_MS)
    cluster.kill(primary)
    workload.await_progress()
    cluster.start(primary)


def far_broker_is_lost(cluster, workload, rng):
    take_status_at_its_word(cluster, workload, rng, cluster.brokers(FAR_SITE))


def series(rng, is_long):
    some = lambda *steps: list(steps) if is_long else [rng.choice(steps)]
    return [*some((primary_dies, "far"), (primary_dies, "near")), *some((long_link_breaks, True), (long_link_breaks, False)),
            *some((far_site_is_cut_off,), (path_changes_length,)), (far_primary_pauses,), (far_broker_is_lost,)]
