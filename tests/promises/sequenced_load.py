"""Numbered feeds, each with two publishers that stand by for each other, and sessions that read all of them under one lasting filter."""
import random
import signal
import threading

from cluster import now, sleep, wait
from load import Actor, Load, Process

MOST_UNANSWERED = 1000


class Feed:
    """Gives the ticks 1, 2, 3 and so on to both its publishers. Each begins at or before the first that nobody has an answer to."""

    def __init__(self, load: Load, site: int, kinds: list[str]) -> None:
        self.load, self.name, self.rng = load, f"ticks{site}", random.Random(load.rng.random())
        self.lock, self.newest = threading.Lock(), 0
        self.began_after: dict[Process, int] = {}
        self.resume_after: int | None = None
        self.senders = [Sender(load, kind, self.name, site, self) for kind in kinds]
        load.cluster.record.spawn(self.run)

    def highest_answered(self) -> int:
        return max([after + process.answered for process, after in self.began_after.items()] + [self.resume_after or 0])

    def run(self) -> None:
        while not self.load.is_ending:
            with self.lock:
                if self.newest - self.highest_answered() < MOST_UNANSWERED:
                    self.newest += self.rng.choice([1, 1, 1, 5])
                for process, after in self.began_after.items():
                    while after + process.sent < self.newest and process.is_alive():
                        process.send({"feed": self.name, "tick": after + process.sent + 1, "sender": process.number})
            sleep(0.01 if now() < self.load.cluster.heat else 0.1)

    def start_process(self, sender: "Sender") -> Process:
        with self.lock:
            is_lost = sender.process is not None and sender.process.fatal == "data_lost"
            if is_lost and self.resume_after is None:  # The manual says to give the last number that any subscriber got.
                self.resume_after = max(self.highest_answered(), *(tape.highest.get(self.name, 0) for tape in tapes(self.load)))
            process = Process(sender, {"resume-after": self.resume_after} if is_lost else {})
            self.began_after[process] = max(0, self.highest_answered() - self.rng.choice([0, 3, 50]))
            return process


class SequencedActor:
    advertisement, is_stomp, is_steady, options = "", False, False, {}

    def __init__(self, load: Load, kind: str, name: str, site: int) -> None:
        self.load, self.kind, self.name, self.site, self.rng = load, kind, name, site, random.Random(load.rng.random())
        self.host, self.life, self.is_finished = f"127.{site + 1}.1.{150 + len(load.sequenced)}", next(Actor.lives), False
        self.process: Process | None = None
        load.sequenced.append(self)
        self.thread = load.cluster.record.spawn(self.run)

    def run(self) -> None:
        while not self.load.is_ending:
            if not self.process or not self.process.is_alive():
                self.begin()
            wait(lambda: self.load.is_ending or not self.process.is_alive(), 1 + self.rng.expovariate(1 / 8), 0.1)
            wait(lambda: self.load.is_ending or now() < self.load.cluster.heat, self.rng.choice([0, 3]), 0.03)  # Often just as a node fails.
            if self.process.fatal:
                sleep(0.5)
            elif not self.load.is_ending and not self.load.spares_sequenced:
                self.disturb()
        self.finish()
        self.is_finished = True
        self.process.kill()

    def stop(self) -> None:
        self.process.signal(self.rng.choice([signal.SIGKILL, signal.SIGTERM])), self.process.reader.join(3), self.process.kill()

    def await_answers(self) -> None:
        process = self.process
        is_answered = wait(lambda: process.answered >= process.sent or not process.is_alive(), 60)
        if process.is_alive():
            self.load.cluster.record.note("finished", process.number, ok=bool(is_answered))


class Sender(SequencedActor):
    role, tenant, options = "sender", "feeds", {"sequence": "tick", "standby": True}

    def __init__(self, load: Load, kind: str, name: str, site: int, feed: Feed) -> None:
        self.feed = feed
        super().__init__(load, kind, name, site)

    def begin(self) -> None:
        self.process = self.feed.start_process(self)

    def disturb(self) -> None:
        """Mostly it stays out until the other has published a later tick. So a standby that never takes over is left without answers."""
        with self.feed.lock:
            other, newest = next(sender for sender in self.feed.senders if sender is not self).process, self.feed.newest
            if other.is_paused or not other.is_alive():
                return
            self.process.is_paused = True  # So the other is left alone.
        self.process.signal(signal.SIGSTOP) if self.rng.random() < .4 else self.stop()
        wait(lambda: self.feed.began_after[other] + other.answered > newest + 10 or not other.is_alive() or self.load.is_ending,
             self.rng.choice([0.4, 1.5, 600, 600]), 0.05)
        self.process.signal(signal.SIGCONT)

    def finish(self) -> None:
        sleep(0.2), self.await_answers()


class DailySender(SequencedActor):
    """Its sequence is `number`, which begins again with each epoch. Its ticks go on rising, so tapes read it like any other feed."""
    role, tenant, options = "sender", "feeds", {"sequence": "number", "standby": True}

    def __init__(self, load: Load) -> None:
        self.feed, self.newest, self.answered = self, 0, 0
        self.days = [0]  # The tick before the first of each epoch.
        self.resume_after: int | None = None
        super().__init__(load, "cli", "daily", 0)

    def run(self) -> None:
        while not self.load.is_ending:
            is_day_over = self.publish_for_a_while()
            if self.load.is_ending:
                self.await_answers()
            self.stop()
            if is_day_over and len(self.days) > 1 and self.rng.random() < .5:
                self.publish_late()
            is_day_over and self.days.append(self.newest)
        self.is_finished = True

    def publish_for_a_while(self) -> bool:
        """Returns whether the process has had all its answers, after which the next may begin a new epoch."""
        load, morning, options = self.load, self.days[-1], {"sequence-epoch": len(self.days)}
        if self.process and self.process.fatal == "data_lost":
            if self.resume_after is None:
                self.answered = self.resume_after = max(self.answered, *(tape.highest.get(self.name, 0) for tape in tapes(load)))
            options |= {"resume-after": self.resume_after - morning, "morning": morning}
            sleep(0.5)
        process = self.process = Process(self, options)
        after, deadline = max(morning, self.answered - self.rng.choice([0, 3, 50])), now() + 1 + self.rng.expovariate(1 / 4)
        while (now() < deadline or load.spares_sequenced) and process.is_alive() and not load.is_ending:
            self.newest = max(self.newest, self.answered) + (process.sent - process.answered < MOST_UNANSWERED)
            while after + process.sent < self.newest:
                self.send(after + process.sent + 1, after + process.sent + 1 - morning)
            sleep(0.01 if now() < load.cluster.heat else 0.1)
        if self.rng.random() < .6:
            wait(lambda: process.answered >= process.sent or not process.is_alive() or load.is_ending, 600)
        self.answered = max(self.answered, after + process.answered)
        return self.answered == self.newest > morning and not load.spares_sequenced and not load.is_ending

    def publish_late(self) -> None:
        """A process of the epoch before sends an old tick again, under a number that is higher than any so far."""
        process = self.process = Process(self, {"sequence-epoch": len(self.days) - 1})
        self.send(self.days[-1], 10**6)
        wait(lambda: process.answered or not process.is_alive() or self.load.is_ending, 600)
        self.stop()

    def send(self, tick: int, number: int) -> None:
        self.process.send({"feed": self.name, "tick": tick, "number": number, "sender": self.process.number})


class Tape(SequencedActor):
    role, tenant = "tape", "main"

    def __init__(self, load: Load, site: int) -> None:
        self.highest: dict[str, int] = {}
        self.has_gap = False
        super().__init__(load, "cli", f"tape{site}", site)

    def begin(self) -> None:
        if last := self.process:
            self.has_gap = last.fatal == "data_lost" or self.has_gap and not last.is_open
        self.process = Process(self, {"resume": True, "accept-gap": self.has_gap} if last else {"create": True}, self.note_event)
        last or self.process.send({"op": "subscribe", "id": 1, "filter": "tick > 0 AND sender > 0"})

    def note_event(self, attributes: dict) -> None:
        self.highest[attributes["feed"]] = max(attributes["tick"], self.highest.get(attributes["feed"], 0))

    def disturb(self) -> None:
        if self.highest:
            self.stop(), sleep(self.rng.choice([0, 0, 2]))

    def finish(self) -> None:
        """The answer to a last change comes after all that it is owed."""
        wait(lambda: all(actor.is_finished for actor in self.load.sequenced if actor.role == "sender"), 100, 0.1)
        self.process.is_alive() or self.begin()
        self.process.send({"op": "unsubscribe", "id": 1}), self.await_answers()


def tapes(load: Load) -> list[Tape]:
    return [actor for actor in load.sequenced if actor.role == "tape"]


def start_sequenced_clients(load: Load) -> None:
    sites = range(len(load.cluster.sites))
    for site in sites:
        Tape(load, site)
    assert wait(lambda: all(tape.process and tape.process.acknowledged for tape in tapes(load)), 60), "the tapes could not subscribe"
    for site in sites:
        Feed(load, site, ["cli", "java" if load.java and not site else "cli"])
    DailySender(load)
