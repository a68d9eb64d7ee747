"""The recorded clients of keys, snapshots, leaves, conflation and replay. Their events share no attribute with the other clients'."""
import datetime
import itertools
import random
import signal
import time

from cluster import now, sleep, wait
from load import Actor, Process

OPTIONAL = [f"opt{n}" for n in range(40)]  # Nearly every event has a shape of its own.
INTERVAL = 0.2                             # Of conflation, in seconds.
IDS = [1, 2, 3, -1, 2**63 - 1, -2**63]     # Of subscriptions. A replay begins with the first three.


def long_name(ending):
    """As long as a name may be, and like the others until its end. It has the marks that divide IDs and tenants' names."""
    return ending.rjust(128, "q").replace("qqq", "q/:", 1)


def make_key(rng):
    """A few keys are far busier than the rest. Some differ only beyond the bytes that an index keeps of them."""
    number = int(60 * rng.random() ** 3)
    return f"K{number}" if number % 3 else f"K1{'-' * (10 if number < 54 else 300)}{number:02}"


def make_filter(rng):
    low, keys = rng.randrange(900), ", ".join(f"'{make_key(rng)}'" for _ in range(rng.randint(1, 6)))
    band = f"level BETWEEN {low} AND {low + rng.choice([50, 200, 500])}"
    return rng.choice([band, band, f"code IN ({keys})", f"code IN ({keys}) AND level > {low // 2}", f"code = '{make_key(rng)}' OR {band}",
                       f"venue = {rng.randrange(2)} AND level < {low}", f"{rng.choice(OPTIONAL)} > 2 OR {rng.choice(OPTIONAL)} = 'x'",
                       f"code LIKE 'K1%' AND {rng.choice(OPTIONAL)} IS NULL", "level >= 0"])


class KeyedActor:
    advertisement, is_stomp, is_steady = "", False, False

    def __init__(self, load, kind, tenant, name, options):
        self.load, self.kind, self.tenant, self.name, self.options = load, kind, tenant, name, options
        self.rng, self.site = random.Random(load.rng.random()), len(load.keyed) % len(load.cluster.sites)
        self.host, self.life, self.process, self.is_finished = f"127.{self.site + 1}.1.{200 + len(load.keyed)}", next(Actor.lives), None, False
        load.keyed.append(self)
        self.thread = load.cluster.record.spawn(self.run)

    def await_answers(self):
        """A process is ended only when all that alters anything is answered, so that the judge knows what took effect."""
        process = self.process
        if not wait(lambda: process.answered >= process.sent or not process.is_alive(), 240):
            self.load.cluster.record.note("finished", process.number, ok=False)
        return process.answered >= process.sent and process.is_alive()

    def work(self, seconds, rate, most, burst_chance, make):
        """Sends requests at that rate, with no more than `most` unanswered. A burst sends that many at once."""
        process, deadline = self.process, now() + seconds
        while now() < deadline and process.is_alive() and not self.load.is_ending:
            for _ in range(most if self.rng.random() < burst_chance else self.rng.choice([1, 1, 1, 2, 8])):
                process.sent - process.answered < most and process.send(make())
            is_hot = now() < self.load.cluster.heat
            pause = self.rng.expovariate(rate * (5 if is_hot else 1))
            wait(lambda: not is_hot and now() < self.load.cluster.heat, pause, min(pause, 0.05))


class Quoter(KeyedActor):
    role = "quoter"

    def run(self):
        while not self.load.is_ending:
            self.process = Process(self)
            self.work(self.rng.expovariate(1 / 30), 20, 500, .002, self.next_event)
            self.await_answers(), self.process.kill()
        self.is_finished = True

    def next_event(self):
        rng = self.rng
        event = {"serial": next(self.load.serials), "code": make_key(rng), "venue": rng.randrange(2), "level": rng.randrange(1000), "tier": rng.randrange(10)}
        event |= {name: rng.choice([1, 5, 2.5, "x", True]) for name in rng.sample(OPTIONAL, rng.choice([0, 0, 1, 3, 20]))}
        if rng.random() < .06:
            event["$delete"] = rng.random() < .8
            rng.random() < .5 and event.pop("level")
        if rng.random() < .1:
            event["$payload"] = "q" * rng.choice([5, 5, 3000])
        rng.random() < .004 and event.pop("code")
        return dict(rng.sample(list(event.items()), len(event))) if rng.random() < .2 else event


class Screen(KeyedActor):
    """A session that asks for snapshots and leaves. One that replays is made anew now and then, from a moment in the past."""
    role = "screen"

    def __init__(self, *arguments, replays=False):
        self.replays, self.live = replays, {}  # The filter of each subscription, and whether it wants leaves.
        super().__init__(*arguments)

    def run(self):
        self.begin_session()
        while not self.load.is_ending:
            self.work(self.rng.expovariate(1 / (4 if self.replays else 12)), self.rng.choice([0.2, 1.5]), 100, .02, self.next_change)
            self.disturb()
        wait(lambda: all(actor.is_finished for actor in self.load.keyed if actor.role == "quoter"), 100, 0.1)
        self.process.send({"op": "subscribe", "id": 1000, "filter": "level >= 0", "snapshot": True})
        self.await_answers(), sleep(1), self.process.kill()

    def disturb(self):
        rng, process = self.rng, self.process
        how = rng.choice(["pause", "deafen", "restart", "restart", *["renew"] * 4 * self.replays])
        if process.is_alive() and how == "pause":
            process.signal(signal.SIGSTOP), sleep(rng.choice([0.3, 1, 3, 9])), process.signal(signal.SIGCONT)
        elif process.is_alive() and how == "deafen":
            self.load.cluster.record.note("signal", process.number, signal="DEAF")
            process.is_paused, process.deaf_until = True, now() + rng.uniform(1, 7)
            self.work(process.deaf_until - now(), 1, 10, 0, self.next_change), process.signal(signal.SIGCONT)
        elif self.await_answers() and how == "restart":
            sleep(rng.random())
            if self.live and rng.random() < .4:
                self.die_in_a_snapshot()
            process.signal(rng.choice([signal.SIGKILL, signal.SIGTERM])), process.reader.join(15), process.kill()
            wait(lambda: self.load.is_ending, rng.choice([0, 0, 1, 4, 15]), 0.1)
            self.process = Process(self)
        else:
            process.kill()
            self.load.cluster.record.spawn(self.delete, self.name)
            self.life = next(Actor.lives)
            self.name = f"{self.name.split('.')[0]}.{self.life}"
            sleep(0.3), self.begin_session()

    def die_in_a_snapshot(self):
        """The change leaves its subscription as it is, so the judge need not know whether it took effect."""
        number, (text, leaves) = self.rng.choice(list(self.live.items()))
        self.process.send({"op": "modify", "id": number, "filter": text, "snapshot": True, "leaves": leaves})
        sleep(self.rng.expovariate(1 / 0.02)), self.process.kill()

    def delete(self, name):
        wait(lambda: self.load.cluster.order("session", "delete", name, credential=self.load.credentials[self.tenant]).returncode == 0, 30, 5)

    def begin_session(self):
        start = self.replays and self.choose_start()
        filters = [make_filter(self.rng) for _ in range(self.rng.randint(1, 3))] if start else []
        leaves = self.rng.random() < .5
        self.live = {number: (text, leaves) for number, text in enumerate(filters, 1)}
        self.process = Process(self, {"from": start, "filters": filters, "leaves": leaves} if start else {})
        self.process.sent += len(filters)

    def choose_start(self):
        """Some starts are older than the streams keep."""
        rng = self.rng
        ids = getattr(rng.choice([actor for actor in self.load.keyed if actor.role == "quoter"]).process, "latest_ids", None)
        if ids and rng.random() < .4:
            return rng.choice(ids)
        return datetime.datetime.fromtimestamp(time.time() - rng.uniform(0, rng.choice([1, 15, 15, 60])), datetime.UTC).isoformat()

    def next_change(self):
        rng, number = self.rng, self.rng.choice(IDS)
        if number in self.live and rng.random() < .15:
            del self.live[number]
            return {"op": "unsubscribe", "id": number}
        op = "modify" if number in self.live else "subscribe"
        text, leaves = self.live[number] = make_filter(rng), rng.random() < .7
        return {"op": op, "id": number, "filter": text, "snapshot": rng.random() < .7, "leaves": leaves}


def start_keyed_clients(load):
    python = "python" if load.python else "cli"
    for n, (kind, key) in enumerate([("cli", "code"), ("cli", "venue,code"), (python, "code,venue")]):
        Quoter(load, kind, "private" if n == 1 else "feeds", long_name(f"quotes{n}"), {"key": key})
    for n, (tenant, conflate, replays) in enumerate(itertools.product(["main", "tiered"], [0, INTERVAL], [False, False, True])):
        Screen(load, python if n in (1, 8, 10) else "cli", tenant, f"screen{n}", {"conflate": conflate}, replays=replays)
    if load.java:
        Quoter(load, "java", "feeds", "quotes-java", {"key": "code"})
        Screen(load, "java", "main", "screen-java0", {"conflate": 0}, replays=True)
        Screen(load, "java", "tiered", "screen-java1", {"conflate": INTERVAL})
