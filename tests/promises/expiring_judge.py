"""Judges what the clients of expiring_load.py got.

A publisher's history is its acknowledged events and all expiries that any session was told of, in the order of their IDs. Each session must
get the lines that follow from that history, and each snapshot must be what its lines have left. So an expiry that nobody is told of shows too.
"""
import bisect
import collections
import dataclasses
import math
from typing import TYPE_CHECKING

from keyed_judge import CLOCK_SLACK, Breach
from selector import accepts, view

if TYPE_CHECKING:
    from judge import Judge, Process

HEALTHY_ANSWERS = 10  # No value may outlast its time while `weir status` exits 0 so often.


@dataclasses.dataclass
class Step:
    """An event, or an expiry if it has no attributes."""
    id: str
    sensor: int
    attributes: dict | None
    sent: float
    known: float  # When it was acknowledged, or somebody was told of it.
    earliest_end: float = 0  # Of an event's value: before this it may not go,
    latest_end: float = math.inf  # and after this it should.
    deleted: float = math.inf  # When a later deletion of its name had succeeded.


def parts_of(id: str) -> tuple[str, int]:
    publisher, _, number = id.rpartition(":")
    return publisher, int(number)


class ExpiringJudge:
    def __init__(self, judge: "Judge") -> None:
        self.judge, self.steps = judge, {}
        self.until = min((note["time"] for note in judge.notes["allow"] if note["code"] == "data_lost"), default=math.inf)
        self.sessions = [processes for (role, *_), processes in judge.names.items() if role == "gauge"]
        self.told_until = 0.0  # Some session that wants every value has been told of all expiries before this.

    def run(self) -> None:
        for (role, *_), processes in self.judge.names.items():
            if role == "meter":
                self.read_publisher(processes)
        self.collect_expiries()
        histories = collections.defaultdict(list)
        for id in sorted(self.steps, key=parts_of):
            histories[parts_of(id)[0]].append(self.steps[id])
        for processes in self.sessions:
            Gauge(self, processes, histories).run()
        for history in histories.values():
            self.judge_ages(history)

    def read_publisher(self, processes: list["Process"]) -> None:
        last_number, name = 0, [processes[0].tenant, processes[0].name]
        deletions = [order for order in self.judge.notes["order"] if order.get("deletes_publisher") == name]
        self.judge.counts["publishers deleted"] += sum(order["code"] == 0 for order in deletions)
        for process in processes:
            time_to_live, answers = float(process.options.get("key-ttl", "inf").removesuffix("s")), process.answers()
            later = [order for order in deletions if order["began"] > process.began]
            doomed = min((order["began"] for order in later), default=math.inf)
            deleted = min((order["time"] for order in later if order["code"] == 0), default=math.inf)
            for (sent, attributes), (time, answer) in zip(process.sent, answers):
                if answer["type"] == "ack" and sent < deleted and (number := parts_of(answer["id"])[1]) > last_number:
                    self.steps[answer["id"]], last_number = Step(answer["id"], attributes["sensor"], attributes, sent, time,
                                                                 min(sent + time_to_live, doomed), min(time + time_to_live, deleted), deleted), number
                elif not (answer.get("code") == "disk_full" and self.judge.is_disk_full(sent, time)):
                    self.judge.broke("expiry", time, f"{attributes} was answered {answer}, after the number {last_number}", process)
            if len(answers) < len(process.sent) and process.sent[len(answers)][0] < deleted:  # From here on the history is unknown.
                self.until = min(self.until, process.sent[len(answers)][0])

    def collect_expiries(self) -> None:
        leaves = [(time, line) for processes in self.sessions for process in processes for time, line in process.got if line["type"] == "left"]
        for time, line in sorted(leaves, key=lambda leave: leave[0]):
            if time < self.until and line["id"] not in self.steps:
                self.steps[line["id"]] = Step(line["id"], line["key"].get("sensor"), None, time, time)
                self.judge.counts["keys expired"] += 1

    def judge_ages(self, history: list[Step]) -> None:
        table: dict[int, Step] = {}
        for step in history:
            value = table.pop(step.sensor, None)
            if step.attributes:
                table[step.sensor] = step
                value and self.judge_survival(value, step.sent)
            elif not value or step.known < value.earliest_end - CLOCK_SLACK:
                self.judge.broke("expiry", step.known, f"{step.id} took the key {step.sensor}, whose value was {value}")
        for value in table.values():
            self.judge_survival(value, math.inf)

    def judge_survival(self, value: Step, replaced: float) -> None:
        since, until = value.latest_end, min(replaced, self.told_until)
        if value.deleted < until:
            self.judge.broke("expiry", value.deleted, f"{value.id} outlasted the deletion of its name")
        if since < until and sum(note["code"] == 0 and since < note["began"] and note["time"] < until
                                 for note in self.judge.notes["status"]) >= HEALTHY_ANSWERS:
            self.judge.broke("expiry", since, f"{value.id} had not expired by {until} s, in a healthy cluster")


class Gauge:
    """One session, through all its processes. It is followed as far as its first breach."""

    def __init__(self, expiring: ExpiringJudge, processes: list["Process"], histories: dict[str, list[Step]]) -> None:
        self.expiring, self.processes, self.conflates = expiring, processes, bool(processes[0].options["conflate"])
        self.test = accepts(processes[0].options["filter"])
        self.wants_all = not self.conflates and all(self.test(*view(step.attributes)) for step in expiring.steps.values() if step.attributes)
        self.due = {publisher: self.lines_of(history) for publisher, history in histories.items()}
        self.reached: dict[str, int] = collections.Counter()  # How many of each publisher's lines have come to any process.
        self.table: dict[tuple[str, int], str] = {}

    def lines_of(self, history: list[Step]) -> list[tuple[str, Step]]:
        lines, inside = [], set()
        for step in history:
            if step.attributes and self.test(*view(step.attributes)):
                lines.append(("event", step)), inside.add(step.sensor)
            elif step.sensor in inside:
                lines.append(("left", step)), inside.remove(step.sensor)
        return lines

    def run(self) -> None:
        for process in self.processes:
            self.next: dict[str, int] = {}
            self.changes, self.rows = collections.deque(process.sent), set()
            for time, line in process.got:
                if time >= self.expiring.until:
                    return
                try:
                    self.read(line)
                except Breach as breach:
                    return self.expiring.judge.broke("expiry", time, breach.args[0], process)

    def read(self, line: dict) -> None:
        if line["type"] in ("event", "left"):
            self.read_live(line)
        elif line["type"] == "ack":
            self.read_ack(self.changes.popleft()[0])
        elif line["type"] == "snapshot":
            self.rows.add(line["event"])
        elif line["type"] == "snapshot_end":
            if wrong := self.rows ^ set(self.table.values()):
                raise Breach(f"a snapshot lacks {sorted(wrong - self.rows)[:4]}, and has {sorted(wrong & self.rows)[:4]} too many")
            self.rows = set()
            self.expiring.judge.counts["snapshots of keys that expire"] += 1
        elif line["type"] == "error":
            raise Breach(f"a sound change was answered {line}")

    def read_live(self, line: dict) -> None:
        (publisher, number), step = parts_of(line["id"]), self.expiring.steps.get(line["id"])
        due = self.due.get(publisher, [])
        place = bisect.bisect_left(due, number, key=lambda one: parts_of(one[1].id)[1])
        if due[place:place + 1] != [(line["type"], step)] or line.get("attributes", step.attributes) != step.attributes \
                or line.get("key", {"sensor": step.sensor}) != {"sensor": step.sensor}:
            raise Breach(f"got {line}, which does not follow from {step}")
        if place < self.next.get(publisher, 0):
            raise Breach(f"{line['id']} came again, or out of order")
        if not self.conflates and place > (expected := self.next.get(publisher, self.reached[publisher])):
            raise Breach(f"{due[expected]} never came")
        self.next[publisher], self.reached[publisher] = place + 1, max(place + 1, self.reached[publisher])
        self.table.pop((publisher, step.sensor), None)
        if line["type"] == "event":
            self.table[publisher, step.sensor] = step.id

    def read_ack(self, sent: float) -> None:
        for publisher, due in () if self.conflates else self.due.items():
            for line in due[self.reached[publisher]:][:1]:
                if line[1].known < sent:
                    raise Breach(f"{line} had not come by the answer to a later change")
        if self.wants_all:
            self.expiring.told_until = max(sent, self.expiring.told_until)
