"""`weir pub` and `weir sub`, kept busy in open loop, with all their lines recorded."""

import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
from dataclasses import dataclass

import filters
from record import PATIENCE, wait_until

serials, processes = itertools.count(), itertools.count()


def batches_of_lines(pipe):
    """All the whole lines that have come, so that a reader does more at a time the further it is behind."""
    unfinished = b""
    while chunk := os.read(pipe.fileno(), 1 << 20):
        *lines, unfinished = (unfinished + chunk).split(b"\n")
        yield [line.decode() for line in lines]


@dataclass
class Name:
    """A publisher's or session's name, which outlives its processes. `life` counts how often it was deleted."""
    tenant: str
    name: str
    credential: str | None = None
    entitlement: str | None = None
    life: int = 0

    def describe(self, kind):
        return {"kind": kind, "tenant": self.tenant, "name": self.name, "life": self.life, "entitlement": self.entitlement,
                "secure": bool(self.credential)}


class Client:
    """One process of `weir pub` or `weir sub`."""

    def __init__(self, cluster, name, via, seed, arguments, only=False):
        self.cluster, self.record, self.name, self.rng = cluster, cluster.record, name, random.Random(seed)
        self.actor = f"{name.tenant}/{name.name}#{next(processes)}"
        self.sent = self.answered = self.events = self.extra = self.refused_for_room = 0
        self.broker = self.fatal = self.last_request = None
        self.busy = True
        self.record.write(self.actor, "began", name.describe(self.KIND))
        servers = cluster.nodes[via]["client"] if only else cluster.servers(via)
        environment = os.environ | ({"WEIR_CREDENTIAL": name.credential} if name.credential else {})
        with open(cluster.folder / "logs" / "clients.log", "a") as log:
            self.process = subprocess.Popen([cluster.program, *arguments, "--json", "--server", servers],
                                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, env=environment,
                                            start_new_session=True)  # Or a paused one may be sent SIGHUP.
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()
        threading.Thread(target=self._write, daemon=True).start()

    def _read(self):
        for lines in batches_of_lines(self.process.stdout):
            self.record.write_lines(self.actor, "got", lines)
            for line in lines:
                self._count(json.loads(line))
        self.record.write(self.actor, "ended", {"status": self.process.wait()})

    def _count(self, message):
        self.answered += message["type"] in ("ack", "error")
        self.events += message["type"] == "event"
        self.refused_for_room += message.get("code") == "disk_full"
        if message.get("state") == "connected":
            self.broker = message["broker"]
        if message["type"] == "fatal":
            self.fatal = message["code"]

    def _write(self):
        try:
            while self.process.poll() is None:
                extra, self.extra = self.extra, 0
                requests = [self.request() for _ in range(self.busy * self.rng.choice(self.BURSTS) + extra)]
                if last := self.last_request:
                    self.busy = False
                    requests.append(last)
                for request in requests:
                    self.sent += 1
                    self.record.write(self.actor, "sent", text := json.dumps(request))
                    os.write(self.process.stdin.fileno(), text.encode() + b"\n")
                if last:
                    self.last_request = None
                time.sleep(self.GAP)
        except BrokenPipeError:
            pass

    def send(self, how):
        self.record.write(self.actor, "signalled", {"signal": how.name})
        self.process.send_signal(how)

    def stop(self, how=signal.SIGKILL):
        if self.process.poll() is None:
            self.send(how)
        self.reader.join(PATIENCE)

    def await_end(self):
        wait_until(lambda: not self.reader.is_alive(), f"{self.actor} to be told that it has ended")

    def await_answer(self):
        """Returns a function that is true once a request sent after this call has its answer, or the client ends."""
        sent = self.sent
        return lambda: self.answered > sent or self.fatal


class Publisher(Client):
    KIND, GAP, BURSTS = "publisher", 0.03, (1, 1, 1, 3)

    def __init__(self, cluster, name, via, seed, only=False):
        super().__init__(cluster, name, via, seed, ["pub", "--name", name.name, "--advertise", "level < 100"], only)

    def request(self):
        rng = self.rng  # One in fifty is outside the advertisement, and so refused by the broker.
        return {"serial": next(serials), "hue": rng.choice(filters.HUES), "level": rng.randrange(102),
                "venue": rng.choice(["north"] * 3 + ["south"]), "$payload": rng.randbytes(100).hex()}


class Subscriber(Client):
    """Subscription 0 is never changed. The others are, blindly, so that some changes must be refused."""
    KIND, GAP, BURSTS = "subscriber", 0.1, (0, 1, 1, 3)

    def __init__(self, cluster, name, via, seed, standing=None, only=False):
        self.standing = standing
        session = [] if name.name.startswith("~") else ["--session", name.name]  # A temporary one's name is generated.
        super().__init__(cluster, name, via, seed, ["sub", *session, "--stdin"], only)

    def request(self):
        if self.standing:
            selector, self.standing = self.standing, None
            return {"op": "subscribe", "id": 0, "filter": selector}
        change = {"op": self.rng.choice(["subscribe"] * 2 + ["modify"] * 5 + ["unsubscribe"]),
                  "id": self.rng.randint(1, 3)}
        selector = filters.MALFORMED if self.rng.random() < 0.03 else filters.draw(self.rng)
        return change if change["op"] == "unsubscribe" else change | {"filter": selector}
