"""The recorded clients. Each is a real process. A thread feeds it, and now and then kills, pauses, replaces or deletes it."""
import collections
import fcntl
import hashlib
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading

from cluster import HERE, now, sleep, wait
from selector import accepts, view

SYMBOLS = [f"S{n}" for n in range(20)] + ["", "7203", "é'x", "a-long-symbol-1", "a-long-symbol-2"]
NOTES = ["open", "close auction", "halt:vol", "reopen", "1.10", "true", "a fatal:match:planted", "x" * 40 + "tail"]
TENANTS = {"feeds": ["--rights", "publish,public-names"],
           "north": ["--rights", "publish,subscribe", "--entitlement", "mkt = 'N'"],
           "main": [],
           "tight": ["--max-changes", "8", "--max-subscriptions", "9"],
           "hurried": ["--max-lag", "5"],
           "rotating": ["--rights", "publish,subscribe"],
           "moving": ["--entitlement", "qty < 700"],
           "growing": ["--entitlement", "qty < 100 AND u > 0"],
           "private": ["--rights", "publish"],
           "tiered": ["--entitlement", "tier < 7"],
           "dear": ["--rights", "publish,subscribe"],
           "unbounded": ["--rights", "publish,subscribe", "--max-filter-work", "0"]}
TAGS = ["halt", "late", "odd lot", "é'x", "7", 7, 7.5, True, None, ["halt"]]
ENDS_FOR_GOOD = ("entitlement_changed", "data_lost", "session_expired")


def quote(text):
    return "'" + text.replace("'", "''") + "'"


def middle():
    """Prices drift, so that summaries must keep widening and narrowing."""
    return 100 + abs(now() % 120 - 60) * 3


def make_event(rng):
    event = {"sym": rng.choice(SYMBOLS), "px": round(middle() + rng.uniform(-20, 20), rng.choice([0, 2])), "qty": rng.randrange(1000),
             "mkt": rng.choice("NNS")}
    for chance, name, values in ((.4, "memo", NOTES), (.3, "odd", [True, False]), (.03, "px", ["n/a", -0.0, 150]),
                                 (.05, "big", [2**53, 2**53 + 1, float(2**53), -2**63])):
        if rng.random() < chance:
            event[name] = rng.choice(values)
    if rng.random() < .05:
        del event[rng.choice(["sym", "qty"])]
    if rng.random() < .2:
        event["$payload"] = "p" + "%x" % rng.getrandbits(64) * (1500 if rng.random() < .004 else 1)
    return event


def make_arrays(rng: random.Random) -> dict:
    """A filter must also reject the attributes that only look like arrays."""
    book = [[round(middle() + rng.uniform(-20, 20), 2), rng.randrange(1000)] for _ in range(rng.randrange(3))]
    arrays = {"tags": rng.sample(TAGS, rng.randrange(4)) if rng.random() < .9 else rng.choice(["halt", '["halt"]', 7]), "book": book,
              "legs": [{"side": rng.choice(["buy", "sell", None]), "size": rng.randrange(10)} for _ in range(rng.randint(1, 2))]}
    return {name: value for name, value in arrays.items() if rng.random() < .6}


def make_array_test(rng: random.Random) -> str:
    low, member = round(middle() + rng.uniform(-22, 10), 2), rng.choice(["'halt'", "'odd lot'", "'é''x'", "'7'", "7", "7.0", "7.5", "TRUE"])
    return rng.choice([f"{member} IN tags", f"{member} IN tags AND 'late' NOT IN tags", f"NOT ({member} IN tags) AND qty < 200",
                       f"book[0][0] BETWEEN {low} AND {low + 12:.2f}", "book[1][1] > 600 OR tags[2] = 'halt' OR 'halt' IN tags[0]",
                       "legs[0].side = 'buy' AND legs[1].size >= 5", "legs[1] IS NOT NULL AND legs[1].side IS NULL"])


def make_filter(rng, with_arrays):
    if with_arrays and rng.random() < .15:
        return make_array_test(rng)
    low = round(middle() + rng.uniform(-22, 18), rng.choice([0, 2]))
    symbols = lambda most: "sym IN (" + ", ".join(map(quote, rng.sample(SYMBOLS, rng.randint(1, most)))) + ")"
    band, floor = f"px BETWEEN {low} AND {round(low + rng.uniform(0, 12), 2)}", rng.randrange(1000)
    text = rng.choice([
        f"{symbols(5)} AND {band} AND qty > {floor // 2}", f"{symbols(5)} AND {band} AND qty > {floor // 2}", f"{symbols(4)} AND {band}",
        symbols(1), f"qty BETWEEN {floor} AND {floor + 25}", f"{band} AND mkt <> 'N' AND NOT (qty < {floor})",
        f"memo LIKE {quote(rng.choice(['%open', 'halt:%', '%auc_ion%', '%tail', '1._0']))} AND qty >= {floor}",
        f"({symbols(2)} OR odd = TRUE AND memo IS NULL AND qty <= 99) AND px NOT BETWEEN {low} AND {low + 15}",
        f"sym IS NULL OR big {rng.choice(['=', '>', '<'])} {rng.choice(['9007199254740992', '9007199254740992.0', '9007199254740993'])}",
        f"NOT (sym >= 'S1' OR px < {low}) AND memo NOT IN ('open', 'true')", "px = 0 OR px = 'n/a' OR sym = 7203 OR memo = 1.1 AND qty < 300",
    ]) if rng.random() > .012 else rng.choice(["px > 0", "TRUE", "qty >= 0"])
    return f"u > 0 AND ({text})" if accepts(text)(*view({})) else text  # Never the events of `weir bench`.


def flags(options):
    """The words for `weir pub` or `weir sub` that stand for those options."""
    words = [f"--{name}={options[name]}" for name in ("key", "key-ttl", "from", "sequence", "sequence-epoch", "resume-after", "set") if name in options]
    words += [f"--{name}" for name in ("leaves", "standby", "create", "resume", "accept-gap", "list", "caught-up") if options.get(name)]
    return words + ([f"--conflate={options['conflate'] * 1000:.0f}ms"] if options.get("conflate") else []) + options.get("filters", [])


class Process:
    numbers = itertools.count(1)

    def __init__(self, actor, more_options=None, on_event=None, at=None):
        load, cluster, options = actor.load, actor.load.cluster, actor.options | (more_options or {})
        role = "pub" if actor.role in ("pub", "quoter", "sender", "meter", "wave") else "sub"
        self.on_event, self.is_released = on_event, cluster.is_released
        self.number, self.record, self.credential = next(self.numbers), cluster.record, load.credentials[actor.tenant]
        self.sent = self.answered = 0
        self.fatal, self.is_open, self.broker, self.is_paused = None, False, None, False
        self.deaf_until, self.acknowledged, self.refused_for_room = 0, 0, 0
        self.latest_ids = collections.deque(maxlen=1000)
        at = at or actor.rng.choice(cluster.site(actor.site) or cluster.brokers)
        if actor.kind == "cli":
            words = ["pub", *["--name", actor.name] * ("is_unnamed" not in options), *["--advertise", actor.advertisement] * bool(actor.advertisement)] \
                if role == "pub" else ["sub", "--session", actor.name, "--stdin"]
            command = [cluster.weir, *words, *flags(options), "--json", "--server", cluster.servers(at)]
        elif actor.kind == "java":
            command = [*load.java, role, cluster.servers(at), actor.name, f"--advertise={actor.advertisement}", *flags(options)]
        elif actor.is_stomp:
            command = [sys.executable, "-SB", HERE / "stomp_client.py", actor.kind[6:], cluster.of[at]["stomp"], actor.name]
        else:
            command = [load.python, "-B", HERE / "python_client.py", "aio" if actor.kind == "aio" else role, cluster.servers(at),
                       actor.name, actor.advertisement, json.dumps(options)]
        self.record.note("start", self.number, role=actor.role, client=actor.kind, tenant=actor.tenant, name=actor.name, life=actor.life,
                         credential=identify(self.credential), advertisement=actor.advertisement, at=at, host=actor.host, options=options,
                         is_released=self.is_released)
        with open(cluster.logs / "clients.log", "ab") as log:
            self.child = subprocess.Popen(command, stdin=-1, stdout=-1, stderr=log, env=os.environ | cluster.preload | {
                "SOURCE_HOST": actor.host, "WEIR_CREDENTIAL": self.credential})
        try:
            fcntl.fcntl(self.child.stdin, fcntl.F_SETPIPE_SZ, 1 << 20)
        except OSError:
            pass
        self.reader = self.record.spawn(self.read)

    def read(self):
        for line in self.child.stdout:
            if not line.endswith(b"\n"):
                break
            while now() < self.deaf_until and self.child.poll() is None:
                sleep(0.05)
            self.record.raw(self.number, b"got", line[:-1])
            if b'"attributes"' not in line:
                message = json.loads(line)
                if message["type"] in ("ack", "error"):
                    self.answered += 1
                    self.is_open |= message["type"] == "ack"
                    self.acknowledged += message["type"] == "ack"
                    message["type"] == "ack" and self.latest_ids.append(message.get("id"))
                    self.refused_for_room += message.get("code") == "disk_full"
                elif message["type"] == "fatal":
                    self.fatal = message["code"]
                elif message.get("state") == "connected":
                    self.is_open, self.broker = True, message["broker"]
            elif self.on_event:
                self.on_event(json.loads(line)["attributes"])
        self.record.note("exit", self.number, code=self.child.wait())
        for pipe in self.child.stdout, self.child.stdin:
            try:
                pipe.close()
            except OSError:
                pass

    def is_alive(self):
        return self.reader.is_alive()

    def send(self, message):
        line = json.dumps(message, ensure_ascii=False).encode()
        self.record.raw(self.number, b"sent", line)
        self.sent += 1
        try:
            self.child.stdin.write(line + b"\n"), self.child.stdin.flush()
        except (OSError, ValueError):
            pass

    def signal(self, number):
        if self.is_alive():
            self.is_paused = number == signal.SIGSTOP
            self.record.note("signal", self.number, signal=signal.Signals(number).name)
            self.child.send_signal(number)

    def kill(self):
        self.signal(signal.SIGKILL), self.reader.join(20)


def identify(credential):
    return hashlib.sha256(credential.encode()).hexdigest()[:8]


class Actor:
    """One name, and one process after another under it. A session's `life` lasts until it is deleted."""
    lives, options = itertools.count(1), {}

    def __init__(self, load, role, kind, tenant, name, site, is_steady=False, advertisement=""):
        self.load, self.role, self.kind, self.tenant, self.name, self.site = load, role, kind, tenant, name, site
        self.is_steady, self.advertisement, self.is_stomp = is_steady, advertisement, kind.startswith("stomp-")
        self.rng, self.life, self.process = random.Random(load.rng.random()), next(self.lives), None
        self.host, self.live, self.is_finished = f"127.{site + 1}.1.{len(load.actors) + 1}", set(), False
        self.extra, self.is_away, self.next_fault, self.strands_after = [], False, None, 0
        load.actors.append(self)
        self.thread = load.cluster.record.spawn(self.run)

    def begin(self):
        if self.kind == "stomp-plain":
            self.life, self.live = next(self.lives), set()
        takes_stock = self.kind == "cli" and self.role == "sub"
        self.process = Process(self, {"list": True, "caught-up": True} if takes_stock else {})
        if self.is_stomp and self.role == "sub":
            self.request()

    def run(self):
        load, rng = self.load, self.rng
        if self.kind != "cli" and not self.is_stomp:  # Brokers are upgraded before their clients.
            wait(lambda: not load.cluster.is_released, 600, 0.1)
        while not load.is_ending:
            if self.is_away and self.process:
                self.process.kill()
                wait(lambda: not self.is_away or load.is_ending, 600, 0.1)
            if not self.process or not self.process.is_alive():
                self.after_an_end()
                self.begin()
            self.work(rng.expovariate(1 / 20) if rng.random() < .8 else rng.uniform(0, .3))
            if self.process.is_alive() and not self.is_steady and not load.is_ending:
                self.disturb()
        self.finish()

    def work(self, seconds):
        load, rng, process, deadline = self.load, self.rng, self.process, now() + seconds
        while now() < deadline and process.is_alive() and not load.is_ending and not self.is_away and not self.next_fault:
            is_hot = now() < load.cluster.heat
            while self.extra:
                process.send(self.extra.pop(0))
            for _ in range(rng.choice([1, 1, 1, 1, 2, 6]) * (3 if is_hot and self.role == "pub" else 1)):
                most = 1500 if self.role == "pub" else 3 if self.tenant == "tight" or self.is_stomp else 8
                if process.sent - process.answered < most:
                    self.request()
            pause = rng.expovariate(18 if self.role == "pub" else 14 if is_hot else 2.5) / (2 if is_hot else 1)
            wait(lambda: not is_hot and now() < load.cluster.heat, pause, min(pause, 0.05))

    def request(self, process=None):
        process = process or self.process
        process.send(self.next_event(process) if self.role == "pub" else self.next_change())

    def next_event(self, process):
        event = make_event(self.rng) | {"u": next(self.load.serials)}
        if self.is_stomp:
            return {name: value if isinstance(value, str) else json.dumps(value) for name, value in event.items()} | {"destination": "/topic/t"}
        if self.kind != "java" and not process.is_released and self.rng.random() < .4:
            event |= make_arrays(self.rng)
        return event | ({"": 1} if self.kind == "cli" and self.rng.random() < .003 else {})

    def next_change(self):
        rng = self.rng
        number = 1 if self.is_stomp else rng.randint(1, 5)
        if self.is_stomp:
            op = "unsubscribe" if self.kind == "stomp-plain" and self.live and rng.random() < .2 else "ensure"
        elif rng.random() < .06:
            op = rng.choice(["subscribe", "modify", "unsubscribe"])
        elif self.kind != "cli" and self.tenant != "tight" and rng.random() < .2:
            op = "ensure"
        else:
            op = "subscribe" if number not in self.live else "unsubscribe" if rng.random() < .15 else "modify"
        if op == "unsubscribe":
            self.live.discard(number)
            return {"op": op, "id": number}
        if not self.is_stomp and rng.random() < .02:
            return {"op": op, "id": number, "filter": "px > AND 3"}
        op != "modify" and self.live.add(number)
        return {"op": op, "id": number, "filter": make_filter(rng, with_arrays=not self.load.cluster.is_released)}

    def rest(self, seconds):
        wait(lambda: self.load.is_ending, seconds, min(0.1, seconds / 2))

    def disturb(self):
        rng, old = self.rng, self.process
        how = rng.choice(["kill", "kill", "kill", "term", "term", "pause", "pause", "fence", "fence", "delete", "rename", "deafen"])
        how, self.next_fault = self.next_fault or how, None
        if how in ("kill", "term"):
            if rng.random() < .7:
                self.request(), self.request(), sleep(rng.expovariate(1 / 0.008))
            if how == "term":
                old.signal(signal.SIGTERM), old.reader.join(15)
            old.kill()
            self.rest(rng.choice([0, 0, 0, 0.5, 3, 25 if self.role == "sub" else 0]))
        elif how == "pause":
            old.signal(signal.SIGSTOP), self.rest(rng.choice([0.3, 0.8, 2, 9])), old.signal(signal.SIGCONT)
        elif how == "deafen" and self.role == "sub":  # Its output is not read, while a broad filter fills the pipe.
            self.load.cluster.record.note("signal", old.number, signal="DEAF")
            old.is_paused, old.deaf_until = True, now() + rng.uniform(1, 7)
            self.is_stomp or old.send({"op": "modify", "id": 1, "filter": "u > 0"})
            self.work(old.deaf_until - now()), old.signal(signal.SIGCONT)
        elif how == "fence" and old.is_open and self.kind != "stomp-plain":
            self.request()
            old.signal(rng.choice([signal.SIGSTOP, signal.SIGCONT]))
            self.begin(), self.request()
            wait(lambda: self.process.is_open or not self.process.is_alive(), 20)
            if self.process.is_open:
                self.request(old)
            old.signal(signal.SIGCONT), old.reader.join(3), old.kill()
        elif how == "delete" and self.role == "sub" and not self.is_stomp and old.is_open:
            rng.random() < .5 and old.kill()
            self.delete()
        elif how == "stranded_delete" and old.is_open and old.broker in self.load.cluster.of:
            old.kill()
            self.delete(self.load.cluster.strand(old.broker, self.strands_after), old.broker)
        elif how == "rename" and self.role == "pub":
            wait(lambda: old.answered >= old.sent, 5), old.kill()
            self.name = f"{self.name.split('.')[0]}.{next(self.lives)}"

    def delete(self, source=None, first=None):
        """With `source`, the first attempt comes from that address, and the name is used again if it succeeds."""
        name = f"stomp:{self.name}:d" if self.is_stomp else self.name
        for attempt in range(40):
            done = self.load.cluster.order("session", "delete", name, credential=self.load.credentials[self.tenant], deletes=self.life,
                                           host=source if source and not attempt else self.host, first=first)
            if done.returncode == 0 or re.search("no such|no session|not exist|not found", done.stdout + done.stderr, re.I):
                break
            sleep(1)
        self.process.reader.join(5), self.process.kill()
        self.life, self.live, self.process = next(self.lives), set(), None
        if attempt or not source and self.rng.random() < .3:  # After a failed attempt, its request may still be on its way.
            self.name = f"{self.name.split('.')[0]}.{self.life}"

    def after_an_end(self):
        fatal = self.process and self.process.fatal
        if fatal in ENDS_FOR_GOOD and self.role == "sub" and self.kind != "stomp-plain":
            self.begin()  # The next process must be told the same.
            self.process.reader.join(8), self.process.kill()
            self.delete()
        elif fatal == "session_deleted":
            self.delete()
        elif fatal:
            sleep(0.3 if fatal == "connection_lost" else 1)

    def finish(self):
        """A session makes a last change, whose answer comes after all that it is owed."""
        if self.role == "sub":
            wait(lambda: all(actor.is_finished for actor in self.load.actors if actor.role == "pub"), 100, 0.1)
        deadline = now() + 60
        while now() < deadline and not self.is_finished:
            if not self.process or not self.process.is_alive():
                self.after_an_end(), self.begin()
            process = self.process
            if self.role == "sub":
                process.send({"op": "ensure", "id": 1, "filter": "FALSE"} if self.is_stomp
                             else {"op": "subscribe", "id": 1000 + process.number, "filter": "FALSE"})
            self.is_finished = wait(lambda: process.answered >= process.sent or not process.is_alive(), deadline - now()) and process.is_alive()
        sleep(1)
        self.load.cluster.record.note("finished", self.process.number, ok=self.is_finished)
        self.is_finished = True
        self.process.kill()


class Load:
    def __init__(self, cluster, rng, python, java):
        self.cluster, self.rng, self.python, self.java = cluster, rng, python, java
        self.sequenced, self.spares_sequenced = [], False
        self.awaited_step = None  # Of tenant_turnover.py.
        self.actors, self.serials, self.is_ending, self.credentials = [], itertools.count(1), False, {}
        self.revoked, self.tenant_lock, self.keyed = [], threading.Lock(), []
        self.moving_entitlement = TENANTS["moving"][1]
        for tenant, options in TENANTS.items():
            entitlement = options[options.index("--entitlement") + 1] if "--entitlement" in options else "TRUE"
            done = cluster.order("tenant", "add", tenant, *options, tenant=tenant, entitlement=entitlement)
            assert done.returncode == 0, done.stderr
            self.credentials[tenant] = done.stdout.strip()
        sites, py, aio = itertools.cycle(range(len(cluster.sites))), *(("python", "aio") if python else ("cli", "cli"))
        for n, (kind, tenant, is_steady, advertisement) in enumerate([
                ("cli", "feeds", True, ""), ("cli", "feeds", True, ""), ("cli", "feeds", True, "qty IS NULL OR qty < 950"),
                ("cli", "feeds", False, ""), (py, "feeds", False, "mkt = 'N' OR px > 130"), ("cli", "north", False, ""),
                ("stomp-pub", "feeds", False, ""), ("cli", "rotating", False, "")]):
            Actor(self, "pub", kind, tenant, f"feed{n}" if tenant == "feeds" else "feed0", next(sites), is_steady, advertisement)
        kinds = [("cli", "main", True)] * 5 + [("cli", "main", False)] * 7 + [(py, "main", False), (aio, "main", False), (py, "north", True)] \
            + [("cli", tenant, False) for tenant in ("north", "tight", "rotating", "moving", "hurried") for _ in range(2)] \
            + [("cli", "tight", True), ("cli", "hurried", True)] \
            + [(f"stomp-{mode}", "main", False) for mode in ("client", "client-individual", "auto", "plain")] + [("stomp-client", "main", True)] \
            + [("cli", "growing", True), ("cli", "growing", False), ("cli", "growing", False), (py, "growing", False)]
        for n, (kind, tenant, is_steady) in enumerate(kinds):  # Tenants use the same names, which must not meet.
            Actor(self, "sub", kind, tenant, f"algo{sum(other[1] == tenant for other in kinds[:n])}", next(sites), is_steady)
        cluster.record.spawn(self.keep_widening, random.Random(rng.random()))
        if java:
            Actor(self, "pub", "java", "feeds", "feed-java", next(sites), advertisement="qty IS NULL OR qty > 20")
            for n, (tenant, is_steady) in enumerate([("main", False), ("main", True), ("rotating", False)]):
                Actor(self, "sub", "java", tenant, f"java{n}", next(sites), is_steady)

    def has_enough_to_forge(self) -> bool:
        """A delivery is known to be owed only between two acknowledged changes, and a busy machine makes few of those in a given time."""
        return all(actor.process and actor.process.acknowledged >= 60 for actor in self.actors
                   if actor.is_steady and actor.role == "sub" and actor.tenant == "main" and not actor.is_stomp)

    def expect_progress(self, rule, limit, why, among=lambda actor: True):
        """Whatever the native clients that are left alone have sent so far must be answered within the limit."""
        marks = [(actor.process, actor.process.sent) for actor in self.actors + self.keyed + self.sequenced
                 if actor.process and not actor.is_stomp and among(actor)]
        marks = [(process, sent) for process, sent in marks if process.is_alive() and not process.is_paused]
        began, step = self.cluster.record.time(), self.awaited_step
        is_met = wait(lambda: all(process.answered >= sent or not process.is_alive() or process.is_paused for process, sent in marks), limit, 0.05)
        if rule == "recovery" and step and not wait(lambda: self.awaited_step is not step, began + limit - self.cluster.record.time(), 0.05):
            self.cluster.record.note("turnover", step=step[0], said=None)
        self.cluster.record.note("expect", rule=rule, why=why, began=began, limit=limit, sent={process.number: sent for process, sent in marks})
        return is_met

    def insist(self, *words, **notes):
        for _ in range(60):
            if (done := self.cluster.order(*words, **notes)).returncode == 0:
                return done
            sleep(1)

    def rotate_credential(self):
        with self.tenant_lock:
            if issued := self.insist("tenant", "issue", "rotating"):
                old, self.credentials["rotating"] = self.credentials["rotating"], issued.stdout.strip()
                self.revoke(old)

    def revoke(self, old):
        for _ in range(60):
            done = self.cluster.order("tenant", "revoke", "rotating", identify(old), revokes=identify(old))
            if done.returncode == 0:
                return self.revoked.append(old)
            if identify(old) not in (self.cluster.order("tenant", "list").stdout or identify(old)):
                return  # It has gone, but not every broker confirmed that.
            sleep(1)

    def change_entitlement(self):
        with self.tenant_lock:
            text = f"qty {self.rng.choice('<>')} {self.rng.randrange(300, 700)} OR u = -{next(self.serials)}"
            if self.replace_entitlement("moving", text, admits_more=True):
                self.moving_entitlement = text

    def narrow_entitlement(self) -> None:
        """This admits no further event, so it must not wait for any log."""
        with self.tenant_lock:
            text = f"({self.moving_entitlement}) AND u > -{next(self.serials)}"
            if self.replace_entitlement("moving", text):
                self.moving_entitlement = text

    def replace_entitlement(self, tenant: str, text: str, **notes: bool) -> bool:
        return bool(self.insist("tenant", "set", tenant, "--end-sessions", "--entitlement", text, tenant=tenant, entitlement=text, **notes))

    def keep_widening(self, rng):
        """Widens one entitlement in steps, often just as a fault comes. Then it is made narrow again, which ends its sessions."""
        base, floor = TENANTS["growing"][1], 0
        while True:
            for step in range(1, 14):
                sleep(1), wait(lambda: now() < self.cluster.heat, rng.uniform(1, 8), 0.02)
                if self.is_ending:
                    return
                if step == 13:
                    base = f"qty < 100 AND u > {(floor := floor - 1)}"
                    if not self.replace_entitlement("growing", base, admits_more=True):  # Its floor is lower.
                        return
                    continue
                if step < 7:
                    text = f"qty < {100 + 70 * step} AND u > {floor}"
                else:
                    text += f" OR qty BETWEEN {30 + 70 * step} AND {100 + 70 * step}"
                self.insist("tenant", "set", "growing", "--entitlement", text, widens=base, entitlement=text)

    def try_revoked(self, count=2):
        """Offers the latest credentials that were revoked to every broker that is up."""
        for credential, name in itertools.product(self.revoked[-count:], filter(self.cluster.is_up, self.cluster.brokers)):
            began = self.cluster.record.time()
            done = subprocess.run(["timeout", "-s", "KILL", "2", self.cluster.weir, "pub", "--name", "intruder", "--json", "--credential", credential,
                                   "--server", self.cluster.of[name]["client"], '{"intruder": 1}'], capture_output=True, text=True)
            self.cluster.record.note("intruder", began=began, credential=identify(credential), at=name, said=done.stdout)
