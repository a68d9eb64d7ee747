"""Scenarios in which something fails only in part, or comes back with less than it had. Each starts from health, with
the load running, and takes the variant of its fault as arguments."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import filters
import headers
from clients import Name, Publisher, Subscriber
from cluster import holders
from record import wait_until
from revocation import Revocation
from scenarios import all_but, any_stream, known_as, linger

tenant_numbers = itertools.count()


class NewClients:
    """A new tenant, publisher and session, which are used and left at once, so that etcd has only just heard of them.
    Under security, the credential of another new tenant is revoked too."""

    def __init__(self, cluster, workload, rng):
        self.cluster, self.workload, self.rng = cluster, workload, rng
        tenant, credential, self.revoked = f"visitor{next(tenant_numbers)}", None, None
        if cluster.secure:
            credential = cluster.order("tenant", "add", tenant, "--rights", "publish,subscribe")
            self.revocation = Revocation(cluster, f"{tenant}-gone")
            self.revoked = Name(self.revocation.tenant, "desk", self.revocation.credential)
        prefix = "" if cluster.secure else f"{tenant}-"
        self.home = rng.choice([name for name in cluster.brokers() if name in cluster.running])
        self.clients = [workload.add(Publisher, Name(tenant, f"{prefix}feed", credential), self.home),
                        workload.add(Subscriber, Name(tenant, f"{prefix}desk", credential), self.home,
                                     standing=filters.draw(rng))]
        wait_until(lambda: all(client.answered or client.fatal for client in self.clients), f"{tenant}'s first answers")
        for client in self.clients:
            client.stop()

    def come_back(self):
        """Opens the names again through another site, where a name that was taken for a new one would be given another
        log."""
        elsewhere = [name for name in self.cluster.brokers() if self.cluster.site_of(name) != self.cluster.site_of(self.home)]
        self.clients = [self.workload.add(type(client), client.name, self.rng.choice(elsewhere)) for client in self.clients]
        if self.revoked:
            self.workload.record.note("may_end", tenant=self.revoked.tenant, code="unauthenticated")
            self.workload.record.note("revoked", tenant=self.revoked.tenant)
            # A broker that did not confirm may go on with what it knew. It is tried when the scenario has ended.
            via = self.rng.choice(self.revocation.confirmed) if self.revocation.unconfirmed else None
            self.intruder = self.workload.add(Subscriber, self.revoked, via, standing=filters.EVERYTHING, only=bool(via))

    def leave(self):
        """The last change is to the standing subscription, so that all that it was owed falls due."""
        self.workload.await_progress(self.clients)
        publisher, subscriber = self.clients
        subscriber.last_request = {"op": "unsubscribe", "id": 0}
        wait_until(lambda: subscriber.fatal or not subscriber.last_request and subscriber.answered == subscriber.sent,
                   f"the last answer for {subscriber.actor}")
        publisher.stop()
        subscriber.stop(signal.SIGTERM)
        if self.revoked:
            wait_until(lambda: self.intruder.fatal or self.intruder.answered, f"an answer for {self.intruder.actor}")
            self.intruder.stop()
        self.workload.record.note("names_reopened")


def take_status_at_its_word(cluster, workload, rng, among=None):
    """As soon as status exits 0, a broker or an etcd member is lost with its disk. Old and new clients must go on
    without it."""
    cluster.await_health()
    cluster.kill(victim := rng.choice(among or all_but(cluster)))
    cluster.replace_disk(victim)
    workload.record.note("killed_on_the_word_of_status", node=victim)
    workload.await_progress()
    new_clients = NewClients(cluster, workload, rng)
    new_clients.come_back()
    new_clients.leave()
    cluster.start(victim)


def restart_with(cluster, *settings):
    cluster.options = [f"--set={setting}" for setting in settings]
    cluster.kill(*cluster.brokers())
    cluster.start(*cluster.brokers())
    cluster.await_health()


# ---- etcd ----

ETCD_LOSSES = ["restored", "wiped", "outvoted"]
COMPANIONS = ["alone", "crash", "lost_disk", "pause", "cut", "all_restart"]


def etcd_goes_back(cluster, workload, rng, loss, companion):
    """etcd forgets a failover, new names and new tenants, while something else may befall the brokers."""
    behind, old, newest = rng.sample(cluster.etcd, 3)
    _, victim, backup = any_stream(cluster, rng)
    for member in cluster.etcd:
        cluster.copy_disk(member)
    if loss == "outvoted":
        cluster.kill(behind)
    cluster.kill(moved := rng.choice([victim, backup]))
    cluster.await_two_copies()
    cluster.start(moved)
    cluster.await_status(lambda status: all(broker["up"] and broker["report"]["ready"] for broker in status["brokers"]),
                         f"{moved} to be back")
    new_clients = NewClients(cluster, workload, rng)

    # The broker that knows most about the new clients is as likely a victim as one that leads a stream.
    victim = rng.choice([victim, new_clients.home])
    if companion == "lost_disk":
        cluster.await_two_copies()
    steps = [lambda: cluster.kill(*(member for member in cluster.etcd if member in cluster.running))]
    if companion in ("crash", "lost_disk"):
        steps.append(lambda: cluster.kill(victim))
    elif companion == "pause":
        steps.append(lambda: cluster.send(signal.SIGSTOP, victim))
    elif companion == "cut":
        steps.append(lambda: cluster.cut([victim], all_but(cluster, victim)))
    elif companion == "all_restart":
        steps.append(lambda: cluster.kill(*cluster.brokers()))
    for step in rng.sample(steps, len(steps)):
        step()
        linger(rng, 0, rng.choice([0, 1.5]))

    for member in [old] if loss == "outvoted" else cluster.etcd:
        cluster.replace_disk(member, old=loss != "wiped")
    cluster.start(*([behind, old] if loss == "outvoted" else cluster.etcd))
    new_clients.come_back()
    if companion == "all_restart":
        for broker in rng.sample(cluster.brokers(), len(cluster.brokers())):
            cluster.start(broker)
            linger(rng, 0, 0.5)
    linger(rng, 2, 5)
    if companion == "lost_disk":
        cluster.replace_disk(victim)
    if companion in ("crash", "lost_disk"):
        cluster.start(victim)
    elif companion == "pause":
        cluster.send(signal.SIGCONT, victim)
    elif companion == "cut":
        cluster.heal()
    if loss == "outvoted":
        workload.await_progress()
        cluster.start(newest)
    take_status_at_its_word(cluster, workload, rng)
    new_clients.leave()
    workload.record.note("etcd_went_back")


def lone_member(cluster, workload, rng, disk):
    """One member comes back with an old or empty disk. Once status exits 0, its vote is needed."""
    member = rng.choice(cluster.etcd)
    cluster.copy_disk(member)
    new_clients = NewClients(cluster, workload, rng)
    cluster.kill(member)
    cluster.replace_disk(member, old=disk == "old")
    cluster.start(member)
    if rng.random() < 0.5:  # It may be killed at any point.
        linger(rng, 0, 2)
        cluster.kill(member)
        cluster.start(member)
    new_clients.come_back()
    take_status_at_its_word(cluster, workload, rng, [other for other in cluster.etcd if other != member])
    new_clients.leave()


def empty_member_beside_one_that_is_behind(cluster, workload, rng):
    """The only member that has the newest names is paused, for longer than it takes to found a new etcd."""
    behind, emptied, newest = rng.sample(cluster.etcd, 3)
    cluster.kill(behind)
    new_clients = NewClients(cluster, workload, rng)
    cluster.send(signal.SIGSTOP, newest)
    cluster.kill(emptied)
    cluster.replace_disk(emptied)
    cluster.start(behind, emptied)
    new_clients.come_back()
    linger(rng, 8, 10)
    cluster.send(signal.SIGCONT, newest)
    new_clients.leave()


def outvoted_member_returns(cluster, workload, rng, down):
    """Two members have gone on from an older state. The third has writes that they never had, and it comes back just
    when one or both of them are down, so that its vote is needed."""
    behind, old, newest = rng.sample(cluster.etcd, 3)
    cluster.copy_disk(old)
    cluster.kill(behind)
    first = NewClients(cluster, workload, rng)
    linger(rng, 0.5, 1)  # etcd saves its database ten times a second.
    cluster.kill(old, newest)
    cluster.replace_disk(old, old=True)
    cluster.start(behind, old)
    first.come_back()
    first.leave()
    second = NewClients(cluster, workload, rng)
    cluster.kill(*(absent := rng.sample([behind, old], down)))
    cluster.start(newest)
    second.come_back()
    linger(rng, *((4, 6) if down == 1 else (0, 0.3)))
    cluster.start(*absent)
    take_status_at_its_word(cluster, workload, rng)
    second.leave()


def rebuild_command(cluster, workload, rng, variant):
    """Rebuilds a sound etcd, or a wiped one while a stream's primary stays dead. That broker is taken back later."""
    _, dead, _ = any_stream(cluster, rng)
    new_clients = NewClients(cluster, workload, rng)
    if variant == "on_demand":
        new_clients.come_back()
        cluster.order("rebuild-etcd")
    else:
        cluster.kill(dead, *cluster.etcd)
        for member in cluster.etcd:
            cluster.replace_disk(member)
        cluster.start(*cluster.etcd)
        new_clients.come_back()
        cluster.await_status(lambda status: any("rebuil" in problem and dead in problem for problem in status["problems"]),
                             f"status to say that the rebuild waits for {dead}")
        workload.record.note("retiring", node=dead)
        cluster.order("rebuild-etcd", "--without", dead)
        workload.await_progress()
        cluster.await_health()
        cluster.order("drain", dead, "--undo")
        cluster.start(dead)
    take_status_at_its_word(cluster, workload, rng)
    new_clients.leave()


def long_etcd_outage(cluster, workload, rng, variant):
    """etcd is down for well over `session_limit`, and no session may be ended. With a stream's holder dead, all changes
    wait."""
    _, *pair = any_stream(cluster, rng)
    cluster.await_calm()
    members = rng.sample(cluster.etcd, rng.choice([2, 3]))
    cluster.kill(*members)
    if variant == "calm":
        linger(rng, 2, 3)
        workload.await_progress()
    else:
        cluster.kill(broker := rng.choice(pair))
        if variant == "restart":
            cluster.start(broker)
    for client in rng.sample(workload.live(Subscriber), 3):
        client.stop()
        workload.again(client)
    linger(rng, 22, 25)
    cluster.start(*members)
    workload.await_progress()
    if variant == "crash":
        cluster.start(broker)


# ---- Disks, links and hosts ----

def failing_disk(cluster, workload, rng, role, delay_ms):
    """A disk fails for longer than `session_limit`. Its logs must move, so that the broker may then die."""
    _, primary, backup = any_stream(cluster, rng)
    victim = primary if role == "primary" else backup
    began = time.monotonic()
    cluster.slow_disk(victim, delay_ms)

    def time_the_move():
        cluster.await_status(lambda status: status["logs"] == status["logs_in_sync"] > 0
                             and not any(victim in pair for pair in holders(status).values()), f"{victim} to lose its logs",
                             "--timeout", "1")  # Or a broker that has fallen silent would add 7 s to the measurement.
        return time.monotonic() - began

    with ThreadPoolExecutor(1) as pool:  # A revocation may wait for the victim, which is no part of the move.
        move = pool.submit(time_the_move)
        new_clients = NewClients(cluster, workload, rng)
        new_clients.come_back()
        until_served = time.monotonic() - began - (new_clients.revocation.seconds if cluster.secure else 0)
        workload.record.note("logs_left_a_disk", seconds=max(move.result(), until_served))
    workload.await_progress()
    new_clients.leave()
    time.sleep(max(0, began + 13 - time.monotonic()))
    if dies := rng.random() < 0.5:
        cluster.kill(victim)
    cluster.mend_disk(victim)
    if dies:
        cluster.start(victim)
    take_status_at_its_word(cluster, workload, rng)


def disk_hangs_and_its_partner_dies(cluster, workload, rng):
    """Before the log has moved, or just as it does. That may stall it, for longer than `session_limit`."""
    _, *pair = any_stream(cluster, rng)
    hung, dead = rng.sample(pair, 2)
    cluster.slow_disk(hung, HANGS)
    linger(rng, 0.2, 2)
    cluster.kill(dead)
    linger(rng, 13, 15)
    for step in rng.sample([lambda: cluster.mend_disk(hung), lambda: cluster.start(dead)], 2):
        step()
        linger(rng, 0, 2)


def broken_link(cluster, workload, rng, kind, one_way):
    """Everyone must go on while it is broken. If status then exits 0, any one broker or member may be lost too."""
    status = cluster.await_calm()
    if kind == "holders":
        links = [pair for log, pair in holders(status).items() if log.startswith("stream")]
    elif kind == "etcd":
        links = list(itertools.product(cluster.brokers(), cluster.etcd))
    else:
        links = [(broker["name"], link["peer"]) for broker in status["brokers"] for link in broker["report"]["links"]
                 if link["role"] == kind and link["peer"] != broker["name"]]
    this, that = rng.sample(rng.choice(sorted(links)), 2)
    if kind == "etcd":  # The member that it is using.
        broker = this if this in cluster.brokers() else that
        this, that = rng.sample([broker, cluster.etcd[cluster.site_of(broker)]], 2)
    cluster.cut([this], [that], one_way)
    linger(rng, 1, 3)
    workload.await_progress()
    workload.await_stomp_deliveries()
    workload.record.note("link_was_broken")
    if cluster.status()["exit"] == 0:
        take_status_at_its_word(cluster, workload, rng)
    cluster.heal()


def host_is_lost(cluster, workload, rng, machine):
    """A host is lost with all its brokers, its etcd member and their disks, just after a failover has placed logs
    anew."""
    cluster.kill(first := rng.choice(cluster.brokers()))
    cluster.await_two_copies()
    cluster.start(first)
    new_clients = NewClients(cluster, workload, rng)
    cluster.await_health()
    cluster.kill(*(lost := [name for name in all_but(cluster) if cluster.machine_of(name) == machine]))
    for name in lost:
        cluster.replace_disk(name)
    new_clients.come_back()
    workload.await_progress()
    cluster.await_two_copies()
    new_clients.leave()
    workload.record.note("host_was_lost")
    cluster.start(*lost)


def numeric_headers(cluster, workload, rng):
    """Each listener has few selectors, so that its broker's summary is narrow. A broker dies halfway through."""
    _, victim, _ = any_stream(cluster, rng)
    others = [name for name in cluster.brokers() if name != victim]
    credential = workload.credentials.get("zenith")
    shares = lambda meanings, count: [drawn[start::count] for drawn in [rng.sample(sorted(meanings), len(meanings))]
                                      for start in range(count)]
    listeners = [headers.StompListener(cluster, rng.choice(others), credential, selectors)
                 for selectors in shares(headers.MEANINGS, 6)]
    listeners += [headers.NativeListener(cluster, rng.choice(cluster.brokers()), workload.name("zenith", f"codes{next(tenant_numbers)}"),
                                         selectors, stays=index % 2)
                  for index, selectors in enumerate(shares(headers.FOR_ANY_CLIENT, 4))]
    beside = rng.choice([name for name in others if cluster.site_of(name) == cluster.site_of(victim)])
    sender = headers.StompConnection(cluster, beside, credential)
    texts = rng.sample(2 * headers.TEXTS, 2 * len(headers.TEXTS))
    for turn, text in enumerate(texts):
        if turn == len(texts) // 2:
            cluster.kill(victim)
        sender.ask("SEND", {"destination": "/topic/codes", "turn": turn} | dict.fromkeys(headers.HEADERS, text))
    sender.ask("SEND", {"destination": "/topic/codes", "finished": "yes", "priority": "0"})
    sender.wire.close()
    for listener in reversed(listeners):
        for selector, turns in listener.collect().items():
            workload.record.note("headers", selector=selector, texts=texts, taken=turns, by=type(listener).__name__)
    cluster.start(victim)


# ---- Disks that fill ----

class Ballast(Publisher):
    """Large events that few filters take."""
    GAP, BURSTS = 0.1, (1,)

    def request(self):
        return super().request() | {"hue": "none", "level": 99, "venue": "south", "$payload": "x" * 30_000}


def disks_fill(cluster, workload, rng, with_crash):
    """A session stays away until real disks are full. One that left much later, and everyone else, must lose nothing."""
    restart_with(cluster)
    workload.await_progress()
    number = next(tenant_numbers)
    oldest, younger = (workload.add(Subscriber, workload.name("zenith", f"{age}{number}"), standing=filters.draw(rng))
                       for age in ("oldest", "younger"))
    workload.await_progress([oldest, younger])
    oldest.stop()
    is_named = lambda status: any(known_as(cluster, oldest.name) in warning for warning in status["warnings"])
    fullest = 0

    def is_full():
        nonlocal fullest
        fullest = max(fullest, cluster.fullest_disk())
        return ballast.refused_for_room > 20

    ballast = workload.add(Ballast, workload.name("zenith", f"ballast{number}"))
    wait_until(lambda: time.sleep(0.5) or is_full() or is_named(cluster.status()), "a warning", patience=180)
    workload.record.note("may_refuse")
    if with_crash:
        cluster.kill(victim := cluster.fullest_broker())
        workload.await_progress()
        cluster.start(victim)
    else:  # History that was fetched after a crash is freed only as a whole, and might take this one with it.
        younger.stop()
    wait_until(lambda: time.sleep(0.2) or is_full(), "publishes to be refused", patience=240)
    workload.record.note("room_ran_out", session=known_as(cluster, oldest.name), fullest=fullest)
    linger(rng, 12, 14)
    ballast.busy = False
    younger.stop()
    returned = [workload.again(oldest), workload.again(younger)]
    workload.await_progress(returned)
    cluster.await_health()
    ballast.stop()
    workload.settle()
    workload.record.note("may_not_refuse")
    for client in returned:
        client.stop(signal.SIGTERM)
        cluster.order("session", "delete", known_as(cluster, client.name))


def crash_on_full_disks(cluster, workload, rng):
    """An absent session has nearly filled a stream's disks, and status still exits 0. Then one of them is lost."""
    restart_with(cluster)
    number = next(tenant_numbers)
    absent = workload.add(Subscriber, workload.name("zenith", f"absent{number}"), standing=filters.draw(rng))
    workload.await_progress()
    absent.stop()
    workload.record.note("may_refuse")
    ballast = workload.add(Ballast, workload.name("zenith", f"ballast{number}"))
    wait_until(lambda: time.sleep(0.2) or cluster.fullest_disk() > 0.75, "a disk to be nearly full", patience=240)
    ballast.busy = False
    if cluster.status()["exit"] == 0:
        cluster.kill(victim := cluster.fullest_broker())
        workload.record.note("killed_on_the_word_of_status", node=victim)
        linger(rng, 3, 5)
        workload.await_progress([client for client in workload.live() if client is not ballast])
        workload.await_progress([absent := workload.again(absent)])
        cluster.await_two_copies()
        cluster.start(victim)
    else:
        workload.await_progress([absent := workload.again(absent)])
    ballast.stop()
    cluster.await_health()
    workload.settle()
    workload.record.note("may_not_refuse")
    absent.stop(signal.SIGTERM)
    cluster.order("session", "delete", known_as(cluster, absent.name))


# ---- The series. Each is a list of a scenario and its arguments. ----

HANGS = 10**9  # Milliseconds.
LINKS = ["holders", "stream", "relay", "etcd"]


def etcd_series(rng, is_long):
    pairs = itertools.product(ETCD_LOSSES, COMPANIONS) if is_long else zip(rng.sample(2 * ETCD_LOSSES, 6), COMPANIONS)
    return [*((etcd_goes_back, *pair) for pair in pairs), (lone_member, "old"), (lone_member, "empty"),
            (empty_member_beside_one_that_is_behind,),
            *((outvoted_member_returns, down) for down in ([1, 2] if is_long else [rng.randint(1, 2)])),
            (rebuild_command, "on_demand"), (rebuild_command, "without"),
            (numeric_headers,)]  # Two of its listeners stay away throughout, which the session limit of `stalls` does not allow.


def stalls_series(rng, is_long):
    some = lambda variants, count: variants if is_long else rng.sample(variants, count)
    return [*((failing_disk, role, delay) for delay in (HANGS, 500) for role in some(["primary", "backup"], 1)),
            (disk_hangs_and_its_partner_dies,),
            *((broken_link, kind, one_way) for kind in LINKS for one_way in some([True, False], 1)),
            *((long_etcd_outage, variant) for variant in some(["calm"], 0) + some(["crash", "restart"], 1)),
            (host_is_lost, "rack-a"), (host_is_lost, "rack-b")]


def room_series(rng, is_long):
    crashes = rng.sample([True, False], 2)
    return [(disks_fill, with_crash) for with_crash in crashes] * (1 + is_long) + [(crash_on_full_disks,)] * is_long
