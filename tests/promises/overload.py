"""A wave of events that are cheap for clients and dear for edges, so that the edges fall behind. This has both that load and its rule."""
import itertools
import random
from typing import TYPE_CHECKING

from cluster import now, sleep, wait
from load import Actor, Load, Process

if TYPE_CHECKING:
    from judge import Judge

TEXT = "-" * 100 + "x" * 60 + "y" * 60  # Every event has it, and every pattern below is found in it.
PATTERNS = [f"%x{'_' * gap}y%y{'_' * more}y%" for more in range(1, 8) for gap in range(1, 41)]
MOST_PATTERNS = 1200  # Of all sessions together, which a tenant's usual quota of work admits.
MOST_EVENTS, MOST_UNANSWERED, ONE_WANTED_IN = 60_000, 10_000, 100


class Member:
    """What a Process needs to know of its owner."""
    kind, advertisement, is_stomp, site, host = "cli", "", False, 0, "127.1.1.140"

    def __init__(self, load: Load, role: str, tenant: str, name: str, options: dict) -> None:
        self.load, self.role, self.tenant, self.name, self.options = load, role, tenant, name, options
        self.life, self.rng = next(Actor.lives), random.Random(load.rng.random())


class Wave:
    """One publisher, and a session at each broker whose filter runs hundreds of patterns on every event."""
    numbers = itertools.count(1)

    def __init__(self, load: Load, tenant: str) -> None:
        self.load, self.tenant, self.name, brokers = load, tenant, f"wave{next(self.numbers)}", load.cluster.brokers
        self.sieves = {f"{self.name}-{broker}": Process(Member(load, "sieve", tenant, f"{self.name}-{broker}", {"wave": self.name}), at=broker)
                       for broker in brokers}
        tests = [f"text NOT LIKE '{pattern}'" for pattern in PATTERNS[:min(200, MOST_PATTERNS // len(brokers))]]
        self.is_ready = self.tell_sieves({"op": "subscribe", "id": 1, "filter": " OR ".join([*tests, "wanted = TRUE"])}, 60)
        self.publisher = Process(Member(load, "wave", tenant, self.name, {"set": f"text={TEXT}"}))

    def tell_sieves(self, change: dict, limit: float) -> bool:
        for sieve in self.sieves.values():
            sieve.send(change)
        return bool(wait(lambda: all(sieve.acknowledged == sieve.sent for sieve in self.sieves.values()), limit, 0.1))

    def run(self, seconds: float) -> None:
        publisher, deadline = self.publisher, now() + seconds
        while now() < deadline and publisher.sent < MOST_EVENTS and publisher.is_alive():
            for _ in range(min(MOST_EVENTS // 100, MOST_UNANSWERED - publisher.sent + publisher.answered)):
                publisher.send({"drop": publisher.sent, "wanted": publisher.sent % ONE_WANTED_IN == 0})
            sleep(0.02)

    def finish(self) -> None:
        """Call it once all faults are mended. The answer to a last change comes after all that a session is owed."""
        is_over = wait(lambda: self.publisher.answered >= self.publisher.sent, 120, 0.1) and self.tell_sieves({"op": "unsubscribe", "id": 1}, 120)
        for process in self.publisher, *self.sieves.values():
            self.load.cluster.record.note("finished", process.number, ok=bool(is_over))
            process.kill()
        for name in self.sieves:
            self.load.insist("session", "delete", name, credential=self.load.credentials[self.tenant])


def judge_waves(judge: "Judge") -> None:
    for publisher in (process for process in judge.processes.values() if process.role == "wave"):
        answers = publisher.answers()
        for time, answer in answers:
            if answer["type"] != "ack" and not (answer["code"] == "disk_full" and judge.is_disk_full(publisher.began, time)):
                judge.broke("overload", time, f"an event was answered {answer}", publisher)
        owed = [(answer["id"], event["drop"]) for (_, event), (_, answer) in zip(publisher.sent, answers) if event["wanted"] and "id" in answer]
        for sieve in (process for process in judge.processes.values() if process.options.get("wave") == publisher.name):
            got = [(line["id"], line["attributes"]["drop"]) for _, line in sieve.got if line["type"] == "event"]
            judge.counts["deliveries in an overload"] += len(got)
            for came, due in itertools.zip_longest(got, owed) if sieve.is_finished else zip(got, owed):
                if came != due:
                    judge.broke("overload", sieve.began, f"got {came} in place of {due}", sieve)
                    break
    for note in judge.notes["strain"]:
        judge.counts.update(note["signs"])
