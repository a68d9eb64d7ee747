"""Publishers whose keys expire or whose names are deleted, and sessions that follow their values under one lasting filter."""
import signal

from cluster import now, sleep, wait
from keyed_load import INTERVAL, KeyedActor
from load import Actor, Load, Process

TIME_TO_LIVE = "2s"
EVERY_VALUE, LOW_VALUES = "reading >= 0", "reading < 500"


class Meter(KeyedActor):
    role = "meter"

    def run(self) -> None:
        while not self.load.is_ending:
            self.process = Process(self)
            self.work(5 + self.rng.expovariate(1 / 15), 10, 300, .002, self.next_event)
            self.await_answers(), self.process.kill()
            wait(lambda: self.load.is_ending, self.rng.choice([0, 0, 4]), 0.1)  # Values expire with no process too.
        self.is_finished = True

    def next_event(self) -> dict:
        """Some keys are seldom idle for long enough to expire, many are renewed at about that age, and some never come again."""
        sensor = int(80 * self.rng.random() ** 2) if self.rng.random() < .9 else 100 + next(self.load.serials)
        return {"sensor": sensor, "reading": self.rng.randrange(1000)}


class Ledger(Meter):
    """Its values stay until its name is deleted, which is then used again. A process that had the name is given one more event."""

    def run(self) -> None:
        while not self.load.is_ending:
            process = self.process = Process(self)
            self.work(1 + self.rng.expovariate(1 / 3), 10, 300, .01, self.next_event)
            if not self.await_answers():
                break
            self.rng.choice([process.kill, lambda: process.signal(signal.SIGSTOP), lambda: None])()
            wait(lambda: now() < self.load.cluster.heat, self.rng.choice([0, 3]), 0.02)
            is_deleted = self.load.insist("publisher", "delete", self.name, "--force", credential=self.load.credentials[self.tenant],
                                          deletes_publisher=[self.tenant, self.name])
            if is_deleted and process.is_alive() and process.acknowledged:
                process.send(self.next_event()), process.signal(signal.SIGCONT), process.reader.join(self.rng.choice([0.1, 5]))
            process.kill()
        self.is_finished = True


class Unnamed(Actor):
    """Each process has a generated name, which is deleted when it closes."""
    options = {"is_unnamed": True}

    def begin(self) -> None:
        self.name = f"unnamed.{next(self.lives)}"
        super().begin()

    def work(self, seconds: float) -> None:
        super().work(seconds / 10)


class Gauge(KeyedActor):
    """Its changes leave the filter as it is, so it may die at any moment. Each asks for a snapshot."""
    role = "gauge"

    def run(self) -> None:
        self.process = Process(self)
        self.ask("subscribe")
        is_well = self.await_answers()
        while is_well and not self.load.is_ending:
            deadline = now() + 8 + self.rng.expovariate(1 / 8)
            while now() < deadline and self.process.is_alive() and not self.load.is_ending:
                wait(lambda: now() < self.load.cluster.heat, 1, 0.05), self.ask("modify"), sleep(0.5)
            is_well = self.process.is_alive()
            if is_well and not self.load.is_ending:
                self.disturb()
        self.await_answers(), self.process.kill()

    def ask(self, op: str) -> None:
        if self.process.sent - self.process.answered < 3:
            self.process.send({"op": op, "id": 1, "filter": self.options["filter"], "snapshot": True, "leaves": True})

    def disturb(self) -> None:
        process, absence = self.process, self.rng.choice([0, 0, 1, 5])
        if self.rng.random() < .3:
            process.signal(signal.SIGSTOP), sleep(absence), process.signal(signal.SIGCONT)
            return
        process.signal(self.rng.choice([signal.SIGKILL, signal.SIGTERM])), process.reader.join(15), process.kill()
        sleep(absence)
        self.process = Process(self)


def start_expiring_clients(load: Load) -> None:
    kinds = [(EVERY_VALUE, 0), (EVERY_VALUE, 0), (LOW_VALUES, 0), (LOW_VALUES, INTERVAL)]
    gauges = [Gauge(load, "cli", "main", f"gauge{n}", {"filter": text, "conflate": interval}) for n, (text, interval) in enumerate(kinds)]
    assert wait(lambda: all(gauge.process and gauge.process.acknowledged for gauge in gauges), 60), "the gauges could not subscribe"
    for tenant in "feeds", "private":
        Meter(load, "cli", tenant, "meter", {"key": "sensor", "key-ttl": TIME_TO_LIVE})
        Ledger(load, "cli", tenant, "ledger", {"key": "sensor"})
    Unnamed(load, "pub", "cli", "feeds", "unnamed", 0)
