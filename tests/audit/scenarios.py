"""What is done to the cluster and its clients. Each scenario starts from health, with the load running."""

import dataclasses
import re
import signal
import time

import disks
import filters
from clients import Name, Publisher, Subscriber
from cluster import holders
from record import wait_until


def linger(rng, least, most):
    time.sleep(rng.uniform(least, most))


def known_as(cluster, name):
    """Returns the name by which the operator knows it."""
    return f"{name.tenant}/{name.name}" if cluster.secure else name.name


def falls_of(cluster, client):
    return sum(cluster.logged(how, client.name.name) for how in ("session_fell_behind", "hold_overflowed"))


def any_stream(cluster, rng):
    """Returns a stream's name, primary and backup."""
    streams = {log: pair for log, pair in holders(cluster.await_health()).items() if log.startswith("stream")}
    log = rng.choice(sorted(streams))
    return log, *streams[log]


def all_but(cluster, *names):
    return [name for name in cluster.brokers() + cluster.etcd if name not in names]


def two_deaths(cluster, workload, rng):
    """Both original holders of a stream die in turn and stay dead. Later they return with an old and an empty disk."""
    _, primary, backup = any_stream(cluster, rng)
    cluster.copy_disk(primary)
    linger(rng, 1, 2)
    for victim in (primary, backup):
        cluster.kill(victim)
        cluster.await_two_copies()
    workload.await_progress()
    cluster.replace_disk(primary, old=True)
    cluster.replace_disk(backup)
    cluster.start(primary, backup)


def overlapping_faults(cluster, workload, rng):
    """A pause, a crash and a one-way cut in one site, while a broker elsewhere and an etcd member are dead."""
    site = rng.randrange(3)
    paused, crashed, muted = rng.sample(cluster.brokers(site), 3)
    far, member = rng.choice(cluster.brokers((site + 1) % 3)), rng.choice(cluster.etcd)
    begin = [lambda: cluster.send(signal.SIGSTOP, paused), lambda: cluster.kill(crashed),
             lambda: cluster.cut([muted], all_but(cluster, muted), one_way=True), lambda: cluster.kill(far, member)]
    end = [lambda: cluster.send(signal.SIGCONT, paused), lambda: cluster.start(crashed), cluster.heal,
           lambda: cluster.start(far, member)]
    for step in rng.sample(begin, 4) + rng.sample(end, 4):
        step()
        linger(rng, 0.3, 1.1)


def blackout(cluster, workload, rng):
    """Every broker and etcd member is killed at once, with some clients. They start again in any order."""
    clients = rng.sample(workload.live(), 6)
    cluster.kill(*(nodes := all_but(cluster)))
    for client in clients:
        client.stop()
        workload.again(client)
    for node in rng.sample(nodes, len(nodes)):
        cluster.start(node)
        linger(rng, 0, 0.4)


def old_disk_first(cluster, workload, rng):
    """A whole site crashes, and the first broker back has an old disk and every chance to lead."""
    _, primary, _ = any_stream(cluster, rng)
    cluster.copy_disk(primary)
    workload.await_progress()
    linger(rng, 1, 2)
    cluster.await_health()
    workload.record.note("disk_lost_in_a_double_crash")
    cluster.kill(*(site := cluster.brokers(cluster.site_of(primary))))
    cluster.replace_disk(primary, old=True)
    cluster.start(primary)
    linger(rng, 2, 3)
    cluster.start(*(name for name in site if name != primary))


def etcd_without_quorum(cluster, workload, rng):
    """Everyone must carry on. Then a broker restarts as well, which may wait for etcd."""
    members = rng.sample(cluster.etcd, 2)
    cluster.await_calm()  # A role that is failing back might stop half way, and failover is allowed to wait.
    cluster.kill(*members)
    linger(rng, 2, 3)
    workload.await_progress()
    cluster.kill(broker := rng.choice(cluster.brokers()))
    linger(rng, 0.5, 1.5)
    cluster.start(broker)
    linger(rng, 0.5, 1.5)
    cluster.start(*members)


def site_cut_off(cluster, workload, rng):
    """With a crash on each side of the cut."""
    site = rng.randrange(3)
    inside = [*cluster.brokers(site), cluster.etcd[site]]
    cluster.cut(inside, all_but(cluster, *inside))
    linger(rng, 1, 2)
    cluster.kill(*(victims := [rng.choice(cluster.brokers(site)), rng.choice(cluster.brokers((site + 1) % 3))]))
    linger(rng, 1, 2)
    cluster.start(*victims)
    linger(rng, 0.5, 1)
    cluster.heal()


def subscribers_die_with_their_edge(cluster, workload, rng):
    """Each is in the middle of a burst of changes."""
    for _ in range(2):
        edge = rng.choice(workload.live(Subscriber)).broker
        victims = [client for client in workload.live(Subscriber) if client.broker == edge]
        sent = victims[0].sent
        for client in victims:
            client.extra = 40
        while victims[0].sent < sent + 20:
            time.sleep(0.001)
        linger(rng, 0, 0.02)
        cluster.kill(edge)
        for client in victims:
            client.stop()
        linger(rng, 0, 1)
        workload.await_progress([workload.again(client) for client in victims])
        cluster.start(edge)
        cluster.await_health()
        workload.await_progress()


def clients_restart(cluster, workload, rng):
    """Subscribers are killed or leave cleanly, and publishers are killed, one of them along with a stream's primary."""
    for how in (signal.SIGKILL, signal.SIGTERM):
        for client in rng.sample(workload.live(Subscriber), 4):
            client.extra = 20 * (how == signal.SIGKILL)
            linger(rng, 0.05, 0.12)
            client.stop(how)
            linger(rng, 0, 0.2)
            workload.again(client)
        workload.await_progress()
    _, primary, _ = any_stream(cluster, rng)
    cluster.kill(primary)
    for client in workload.live(Publisher):
        client.stop()
        workload.again(client)
    workload.await_progress()
    cluster.start(primary)


def second_processes(cluster, workload, rng):
    """New processes take names whose first processes are busy or paused, and a broker dies before the paused ones
    wake."""
    busy, paused = zip(rng.sample(workload.live(Publisher), 2), rng.sample(workload.live(Subscriber), 2))
    for client in paused:
        client.send(signal.SIGSTOP)
    workload.await_progress([workload.again(client) for client in busy + paused])
    cluster.kill(edge := paused[1].broker)
    for client in paused:
        client.send(signal.SIGCONT)
    for client in busy + paused:
        client.await_end()
    cluster.start(edge)


def stopped_subscriber(cluster, workload, rng):
    """It must catch up from logs whose primary has changed, while nobody else waits for it."""
    [slow] = [client for client in workload.live(Subscriber) if client.name == workload.recorder]
    cluster.await_calm()  # Or its group may move, which leaves it absent rather than behind.
    before = falls_of(cluster, slow)
    slow.send(signal.SIGSTOP)
    wait_until(lambda: falls_of(cluster, slow) > before, "the stopped session to fall behind")
    workload.await_progress([client for client in workload.live() if client is not slow])
    _, primary, _ = any_stream(cluster, rng)
    slow.send(signal.SIGCONT)
    linger(rng, 0, 0.05)
    cluster.kill(primary)
    workload.await_progress()
    cluster.start(primary)


def stopped_while_its_group_moves(cluster, workload, rng):
    """It wakes to find that its edge, which is still up, has handed the session to another."""
    sleeper = rng.choice(workload.live(Subscriber))
    cluster.await_calm()
    sleeper.send(signal.SIGSTOP)
    linger(rng, 0.2, 1)
    cluster.order("drain", edge := sleeper.broker, "--timeout", "60")
    workload.await_progress([client for client in workload.live() if client is not sleeper])
    sleeper.send(signal.SIGCONT)
    wait_until(lambda: sleeper.broker != edge, "the woken session to find its new edge")
    cluster.order("drain", edge, "--undo")


def crowded_edge(cluster, workload, rng):
    """Many connections, whose edge writes to them from its workers. Some fall behind, and some die in the
    middle of a write. Then a stream's primary dies while the slow ones catch up, and then the edge."""
    cluster.await_calm()
    _, primary, _ = any_stream(cluster, rng)
    edge = rng.choice([name for name in cluster.brokers() if name != primary])
    usual_options = cluster.options
    cluster.options = [*usual_options, "--set=threads=4", "--set=io_offload=0s"]
    cluster.kill(edge, how=signal.SIGTERM)
    cluster.start(edge)
    cluster.options = usual_options
    cluster.await_calm()
    names = [workload.name("zenith", f"throng{number:02}") for number in range(20)]
    throng = [workload.add(Subscriber, name, edge, standing=filters.EVERYTHING) for name in names]
    workload.await_progress(throng)
    workload.record.note("crowded", connections=sum(client.broker == edge for client in throng))
    wait_until(lambda: cluster.jobs(edge, "sockets") > 0, f"{edge} to give its I/O to workers")
    slow, doomed = throng[:4], throng[4:7]
    for client in slow:
        client.send(signal.SIGSTOP)
    for client in slow:
        wait_until(lambda: falls_of(cluster, client), f"{client.actor} to fall behind")
    for client in doomed:
        client.stop(rng.choice([signal.SIGKILL, signal.SIGTERM]))
    workload.await_progress([workload.again(client) for client in doomed] + throng[7:])
    for victim, waking in ((primary, slow[:2]), (edge, slow[2:])):
        for client in waking:
            client.send(signal.SIGCONT)
        linger(rng, 0, 0.05)
        cluster.kill(victim)
        workload.await_progress(waking)
        cluster.start(victim)
        cluster.await_health()
    workload.settle()
    for client in workload.live(Subscriber):
        if client.name in names:
            client.stop(signal.SIGTERM)
            cluster.order("session", "delete", known_as(cluster, client.name))


def join_and_retire(cluster, workload, rng):
    """A new broker joins. An old one is drained and stopped, or dies, and is retired. Then the next one dies."""
    site = rng.randrange(3)
    leaver, next_victim = rng.sample(cluster.brokers(site), 2)
    cluster.sites["abc"[site]].append(f"127.{site + 1}.0.{len(cluster.sites['abc'[site]]) + 1}")
    cluster.plan()
    cluster.start(newcomer := cluster.brokers(site)[-1])
    cluster.await_status(lambda status: status["exit"] == 0 and newcomer in (b["name"] for b in status["brokers"]),
                         f"{newcomer} to join")
    if rng.random() < 0.5:
        cluster.order("drain", leaver, "--timeout", "60")
    cluster.kill(leaver)
    cluster.order("drain", leaver, "--retire", "--timeout", "60")
    cluster.order("drain", leaver, "--stopped")
    cluster.retired.add(leaver)
    cluster.await_health()
    cluster.kill(next_victim)
    cluster.replace_disk(next_victim)
    workload.await_progress()
    cluster.start(next_victim)


def rolling_restart(cluster, workload, rng):
    """Restarts every broker as for an upgrade, with some drained first. It shortens the session limit, for what
    follows."""
    cluster.options = ["--set", "session_limit=10s"]
    for index, broker in enumerate(rng.sample(cluster.brokers(), 9)):
        if is_drained := index % 4 == 0:
            cluster.order("drain", broker, "--timeout", "60")
        cluster.kill(broker, how=signal.SIGTERM)
        cluster.start(broker)
        if is_drained:
            cluster.order("drain", broker, "--undo")
        cluster.await_health()


def foreign_folders(cluster, workload, rng):
    """A stream's primary dies and is started on its namesake's folder from another cluster, then on its backup's."""
    # A broker that has joined since has no namesake. If such brokers lead every stream, a session group's primary dies.
    pairs = {log: pair for log, pair in holders(cluster.await_health()).items()
             if (cluster.folder / "earlier-life" / pair[0]).exists()}
    primary, backup = pairs[rng.choice(sorted(log for log in pairs if log.startswith("stream")) or sorted(pairs))]

    def offer(folder, words):
        contents = lambda: {path.name: path.read_bytes() for path in folder.iterdir() if path.suffix != ".spare"}
        before, complaints = contents(), cluster.logged("the data folder", words)
        status = cluster.start_on(primary, folder)
        workload.record.note("refused_folder", status=status, untouched=before.items() <= contents().items(),
                             said_why=cluster.logged("the data folder", words) > complaints)

    cluster.kill(primary)
    offer(cluster.folder / "earlier-life" / primary, "belongs to a cluster that this etcd does not hold")
    cluster.await_two_copies()
    cluster.kill(backup)
    offer(cluster.disk(backup), f"belongs to the broker {backup}")
    cluster.start(primary, backup)


def publishing_quota_through_faults(cluster, workload, rng):
    """Two publishers of a tenant, in two sites, are being slowed. One's broker dies and the other's pauses."""
    if not cluster.secure:
        return
    rate, events_in_a_frame = 300, (64 << 10) // 250
    credential = cluster.order("tenant", "add", "trickle", "--rights", "publish", "--max-events", str(rate))
    publishers = [workload.add(Publisher, Name("trickle", f"feed{site}", credential), rng.choice(cluster.brokers(site)))
                  for site in rng.sample(range(3), 2)]
    workload.await_progress(publishers)
    # By journal/tenants.md: a second's worth at each broker, and a frame on each connection. Each publisher has three of both.
    workload.record.note("publishing_quota", tenant="trickle", per_second=rate, slack=2 * 3 * (rate + events_in_a_frame))
    for publisher in publishers:
        publisher.busy, publisher.extra = False, 3000
    slowing = lambda status: [b["name"] for b in status["brokers"]
                              if b["up"] and b["report"]["counters"]["publishers_throttled"]]
    dead, paused = rng.sample(slowing(cluster.await_status(lambda now: len(slowing(now)) > 1, "both to be slowed")), 2)
    linger(rng, 0, 2)
    cluster.kill(dead)
    linger(rng, 1, 3)
    cluster.send(signal.SIGSTOP, paused)
    linger(rng, 1, 2)
    cluster.send(signal.SIGCONT, paused)
    cluster.start(dead)
    workload.await_progress([client for client in workload.live() if client not in publishers])
    for publisher in publishers:
        wait_until(lambda: publisher.answered == publisher.sent > 3000, f"the last answer for {publisher.actor}")
        publisher.stop()


def blackouts_among_many_filters(cluster, workload, rng):
    """Each session group is as large as at full load on 80 brokers, so its snapshot is written in many parts. With
    every broker killed, those are all that is left of its subscriptions. Then one more disk is lost."""
    def drafted():
        return sum(parts >= 8 for name in cluster.brokers()
                   for parts in disks.parts_of_snapshots(cluster.disk(name)).values())

    workload.start_bench(("--scale", "0.1", "--events", "2000", "--changes", "3000"))
    wait_until(lambda: cluster.logged(" events/s "), "weir bench to have made its subscriptions")
    wait_until(lambda: time.sleep(1) or drafted() >= 24, "snapshots in many parts")
    for _ in range(2):
        cluster.kill(*(brokers := cluster.brokers()))
        cluster.start(*rng.sample(brokers, len(brokers)))
        cluster.await_health()
        linger(rng, 2, 4)
    cluster.kill(victim := rng.choice(brokers))
    cluster.replace_disk(victim)
    cluster.start(victim)
    cluster.await_health()
    linger(rng, 2, 4)
    workload.finish_bench("large_bench")


def start_afresh(cluster, workload, name, holder=None):
    """`holder` is a process that still has the session. It must hear of the deletion before the name is used again:
    if it is between two brokers just then, it finds the new session, and is rightly told that it has been fenced."""
    workload.record.note("may_end", tenant=name.tenant, name=name.name, code="session_deleted")
    cluster.order("session", "delete", known_as(cluster, name))
    if holder:
        holder.await_end()
    return workload.add(Subscriber, dataclasses.replace(name, life=name.life + 1), standing=filters.draw(workload.rng))


def expiry_and_deletion(cluster, workload, rng):
    """One session stays away and one stops reading. Each must be told, even through a failover. A third is deleted."""
    away, stopped, deleted = rng.sample([c for c in workload.live(Subscriber) if c.name != workload.recorder], 3)
    for client in (away, stopped):
        workload.record.note("may_end", tenant=client.name.tenant, name=client.name.name, code="session_expired")
    away.stop()
    stopped.send(signal.SIGSTOP)
    start_afresh(cluster, workload, deleted.name, holder=deleted)
    for client in (away, stopped):
        wait_until(lambda: cluster.logged("session_expired", known_as(cluster, client.name)),
                   f"{client.actor} to expire")
    cluster.await_health()
    cluster.kill(away.broker)
    stopped.send(signal.SIGCONT)
    stopped.await_end()
    for client in (away, stopped, away):
        workload.again(client).await_end()
    cluster.start(away.broker)
    for client in (away, stopped):
        start_afresh(cluster, workload, client.name)


def temporary_session_expires(cluster, workload, rng):
    """Its own process must be told, even through a failover. A later one must find none of its subscriptions."""
    name = dataclasses.replace(workload.name("zenith", ""), name="~passer-by")
    workload.await_progress([sleeper := workload.add(Subscriber, name, standing=filters.EVERYTHING)])
    workload.record.note("may_end", tenant=name.tenant, name=name.name, code="session_expired")

    def expiries():
        """The names of the gateways' temporary sessions have an @."""
        return cluster.logged("session_expired", "~sub-") - cluster.logged("session_expired", "~sub-", "@")

    earlier = expiries()
    sleeper.send(signal.SIGSTOP)
    wait_until(lambda: expiries() > earlier, "the temporary session to expire")
    cluster.await_health()
    cluster.kill(edge := sleeper.broker)
    sleeper.send(signal.SIGCONT)
    sleeper.await_end()
    cluster.start(edge)
    workload.add(Subscriber, dataclasses.replace(name, life=1), standing=filters.draw(rng))


def quota_through_a_failover(cluster, workload, rng):
    """A tenant has all the sessions that it may. A failover must neither end one nor make room for another."""
    if not cluster.secure:
        return
    credential = cluster.order("tenant", "add", "minnow", "--rights", "subscribe", "--max-sessions", "2")
    names = [Name("minnow", f"desk{number}", credential) for number in range(3)]
    homes = [rng.choice(cluster.brokers(site)) for site in range(3)]
    allowed = [workload.add(Subscriber, name, via, standing=filters.draw(rng)) for name, via in zip(names[:2], homes)]
    workload.await_progress(allowed)
    cluster.kill(edge := allowed[0].broker)
    cluster.await_two_copies()
    time.sleep(3)  # The slack that journal/tenants.md allows after a move, and some.
    workload.record.note("may_end", tenant="minnow", name="desk2", code="quota_exceeded")
    workload.add(Subscriber, names[2], homes[2], standing=filters.draw(rng)).await_end()
    cluster.start(edge)


def sole_contact_dies(cluster, workload, rng):
    """Clients that were given one broker's address must have learnt of others."""
    contact = rng.choice(cluster.brokers())
    clients = [workload.add(Publisher, workload.name("zenith", "hermit-feed"), contact, only=True),
               workload.add(Subscriber, workload.name("zenith", "hermit"), contact, only=True, standing=filters.draw(rng))]
    workload.await_progress(clients)
    cluster.kill(contact)
    workload.await_progress()
    cluster.start(contact)


def both_copies_gone(cluster, workload, rng):
    """Two holders lose their disks together. Whoever has a gap must be told, and the operator must have a way on."""
    cluster.await_calm()  # Or the stream may be on its way to a third broker, which then has a copy.
    absent = rng.choice(workload.live(Subscriber))
    absent.stop()
    linger(rng, 0.5, 1)
    _, *pair = any_stream(cluster, rng)
    workload.record.note("may_end", code="data_lost")
    cluster.kill(*pair)
    for broker in pair:
        cluster.replace_disk(broker)
    cluster.start(*pair)
    linger(rng, 4, 5)
    status = cluster.await_status(lambda status: all(b["up"] or b["retired"] for b in status["brokers"]), "restarts")
    for log in re.findall(r"^((?:stream|sessions)-\S+): ", "\n".join(status["problems"]), re.MULTILINE):
        cluster.order("recover", log, "--on", pair[0], "--empty")
    cluster.await_health()
    workload.again(absent)
    for client in workload.stomp:
        client.stop()
    workload.gather("-later")


WITH_A_LOAD_OF_THEIR_OWN = [blackouts_among_many_filters]
IN_ANY_ORDER = [two_deaths, overlapping_faults, blackout, old_disk_first, etcd_without_quorum, site_cut_off,
                subscribers_die_with_their_edge, clients_restart, second_processes, stopped_subscriber,
                stopped_while_its_group_moves, join_and_retire]
ONCE = [crowded_edge, sole_contact_dies, foreign_folders, publishing_quota_through_faults, rolling_restart]
# These end sessions on purpose, so `weir bench` has finished by then.
WITH_LOSSES = [expiry_and_deletion, temporary_session_expires, quota_through_a_failover, both_copies_gone]
