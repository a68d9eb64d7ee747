"""Enough filters for the index to plan, with values on their bounds. It judges itself as it runs, since its record would be too large.

Usage: WEIR SERVERS SEED FILTERS. After SIGINT it prints a report, in the form of `weir bench --json`.
The popular forms of filter keep changing. So does the share of events that any filter accepts, which turns flooding on and off.
"""
import bisect
import collections
import itertools
import json
import multiprocessing
import queue
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable

from boundary_filters import Boundaries, Test, members

PUBLISHERS, SESSIONS, RACERS, KINDS_OF_EVENT, MOST_EVENTS, EVENTS_IN_A_PHASE, MOST_UNANSWERED = 2, 6, 4, 1500, 300_000, 3000, 200
weir, servers, seed, filter_count = sys.argv[1], sys.argv[2].split(","), int(sys.argv[3]), int(sys.argv[4])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
rng, forks = random.Random(seed), multiprocessing.get_context("fork")
world = Boundaries(rng, KINDS_OF_EVENT)
families = [family for size in [filter_count // 8] * 16 + [40] * 40
            if (family := [test for test in world.make_family(size) if test.true.bit_count() < KINDS_OF_EVENT / 25])]
# For each publisher, the kind of each event. None stands for one that no filter accepts.
schedules = [[rng.randrange(KINDS_OF_EVENT) if number // EVENTS_IN_A_PHASE % 2 == 0 or rng.random() < .05 else None for number in range(MOST_EVENTS)]
             for _ in range(PUBLISHERS)]
numbers_of = collections.defaultdict(list)
for source, schedule in enumerate(schedules):
    for place, its_kind in enumerate(schedule):
        numbers_of[source, its_kind].append(place)
sent, answered = forks.RawArray("q", PUBLISHERS), forks.RawArray("q", PUBLISHERS)
is_refused = [forks.RawArray("b", MOST_EVENTS) for _ in range(PUBLISHERS)]
ending, reports = forks.Event(), forks.Queue()
counts: collections.Counter = collections.Counter()
wrong: collections.Counter = collections.Counter()
examples: list[str] = []


def breach(rule: str, text: str) -> None:
    wrong[rule] += 1
    if wrong[rule] <= 2:
        examples.append(f"{rule} at {time.time():.3f}: {text}")


class Client:
    def __init__(self, number: int, *words: str) -> None:
        first = number % len(servers)
        self.child = subprocess.Popen([weir, *words, "--json", "--server", ",".join(servers[first:] + servers[:first])], stdin=-1, stdout=-1)

    def send(self, *messages: dict) -> None:
        self.child.stdin.write("".join(json.dumps(message) + "\n" for message in messages).encode())
        self.child.stdin.flush()

    def next(self) -> dict:
        while (line := json.loads(self.child.stdout.readline()))["type"] not in ("ack", "error", "event"):
            assert line["type"] != "fatal", line
        return line


def publish(publisher: int) -> None:
    client = Client(publisher, "pub", "--name", f"boundaries{publisher}")

    def read() -> None:
        while True:
            answer = client.next()
            if answer.get("code", "disk_full") != "disk_full":
                breach("answer", str(answer))
            is_refused[publisher][answered[publisher]] = "code" in answer
            answered[publisher] += 1
    threading.Thread(target=read, daemon=True).start()
    while not ending.wait(rng.expovariate(50)):
        if sent[publisher] - answered[publisher] < 2000:
            numbers = range(sent[publisher], min(MOST_EVENTS, sent[publisher] + (300 if rng.random() < .004 else 2)))
            sent[publisher] = numbers.stop
            client.send(*(({} if (kind := schedules[publisher][number]) is None else world.events[kind]) | {"b_from": publisher, "b_number": number}
                          for number in numbers))


class Session:
    def __init__(self, number: int) -> None:
        self.client = Client(number, "sub", "--session", f"boundaries{number}", "--stdin")
        self.unanswered: queue.Queue = queue.Queue(MOST_UNANSWERED)
        self.filters: dict[int, tuple[Test, list[int]]] = {}  # Each with how many events had been sent when it was acknowledged.
        self.matches: dict[int | None, set[int]] = collections.defaultdict(set)
        self.got, self.latest = [bytearray(MOST_EVENTS) for _ in range(PUBLISHERS)], [-1] * PUBLISHERS

    def change(self, op: str, id: int, test: Test | None) -> None:
        self.unanswered.put((id, test, list(answered)))
        self.client.send({"op": op, "id": id} | ({"filter": test.text} if test else {}))

    def keep_changing(self) -> None:
        ids, popular = range(1, filter_count // SESSIONS + 1), rng.sample(families[:16], 3)

        def draw() -> Test:
            return rng.choice(rng.choice(popular if rng.random() < .85 else families))
        for id in ids:
            self.change("subscribe", id, draw())
        while not ending.wait(rng.expovariate(20)):
            if is_remade := rng.random() < .003:
                popular = rng.sample(families[:16], rng.randint(1, 3))
            for id in rng.sample(ids, len(ids) * 3 // 4 if is_remade else 3):
                self.change("modify", id, draw())
        for id in ids:
            self.change("unsubscribe", id, None)

    def judge_delivery(self, line: dict) -> None:
        publisher, number = line["attributes"]["b_from"], line["attributes"]["b_number"]
        due = self.matches[schedules[publisher][number]]
        counts.update(deliveries=1, matches=len(due))
        if number <= self.latest[publisher]:
            breach("order", f"{line['id']} came after number {self.latest[publisher]}")
        if sorted(line["subscriptions"]) != sorted(due):
            differing = [(id in due, id in self.filters and self.filters[id][0].text) for id in due ^ set(line["subscriptions"])]
            breach("exact", f"(is due, filter) {differing[:2]} for {line['attributes']}")
        self.got[publisher][number], self.latest[publisher] = True, number

    def judge_answer(self, line: dict) -> None:
        id, test, saved = self.unanswered.get_nowait()
        assert (line["type"], line["id"]) == ("ack", id), (line, test and test.text)
        counts["changes"] += 1
        old, since = self.filters.pop(id, (Test("", 0, 0), []))
        for kind, publisher in itertools.product(members(old.true), range(PUBLISHERS)):
            self.matches[kind].discard(id)
            numbers = numbers_of[publisher, kind]
            for number in numbers[bisect.bisect_left(numbers, since[publisher]):bisect.bisect_left(numbers, saved[publisher])]:
                counts["owed"] += 1
                if self.got[publisher][number] == is_refused[publisher][number]:
                    breach("missing", f"number {number} of publisher {publisher} for {old.text}: {world.events[kind]}")
        if test:
            self.filters[id] = test, list(sent)
            for kind in members(test.true):
                self.matches[kind].add(id)

    def run(self) -> None:
        threading.Thread(target=self.keep_changing, daemon=True).start()
        while self.filters or not counts["changes"]:
            line = self.client.next()
            (self.judge_delivery if line["type"] == "event" else self.judge_answer)(line)


def race(number: int) -> None:
    """Publishes, just after each acknowledgement, an event that no earlier filter of anybody's accepted."""
    session, publisher = Client(number, "sub", "--session", f"racer{number}", "--stdin"), Client(-1 - number, "pub", "--name", f"racer{number}")
    owed: list[int] = []
    for value in itertools.count(number, RACERS):
        session.send({"op": "modify" if value > number else "subscribe", "id": 1, "filter": f"b_race = {value}"})
        got = []
        while (line := session.next())["type"] == "event":
            got.append(line["attributes"]["b_race"])
        if got != owed or line["type"] != "ack":
            breach("race", f"got {got} in place of {owed}, before {line}")
        publisher.send({"b_race": value})
        owed = [value] * (publisher.next()["type"] == "ack")
        counts["races"] += 1
        if ending.wait(rng.choice([0, 0, .05])):
            return


def play(role: Callable[[int], None], number: int, own_seed: float) -> None:
    rng.seed(own_seed)
    try:
        role(number)
    except Exception:
        breach("ended", traceback.format_exc()[-900:])
    reports.put((counts, wrong, examples))


roles = [(publish, PUBLISHERS), (lambda number: Session(number).run(), SESSIONS), (race, RACERS)]
players = [forks.Process(target=play, args=(role, number, rng.random())) for role, count in roles for number in range(count)]
for player in players:
    player.start()
signal.sigwait([signal.SIGINT])
ending.set()
for its_counts, its_wrong, its_examples in (reports.get() for _ in players):
    counts, wrong, examples = counts + its_counts, wrong + its_wrong, examples + its_examples
print(json.dumps({**counts, "wrong": wrong, "examples": examples}))
