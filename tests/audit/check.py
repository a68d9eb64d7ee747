"""Checks a history against docs/promises.md. It uses nothing but the record."""

import bisect
import collections
import itertools
import json
import math
from dataclasses import dataclass

import filters

GOODBYE = 2  # Seconds for which `weir sub` tries to close cleanly.


@dataclass
class Event:
    publisher: tuple
    rank: tuple  # Its process and its line.
    attributes: dict
    sent: float
    acknowledged: float = math.inf
    is_void: bool = False  # Refused, or sent after its process was fenced.


@dataclass
class Version:
    """A filter that a subscription may have had, with the widest bounds on when it had it."""
    selector: str | None
    since: float
    until: float = math.inf
    answer: tuple = (math.inf,)  # Its place among the session's lines.


def number_of(event_id):
    return int(event_id.rpartition(":")[2])


def apply(state, change):
    """The subscriptions after a change, or None if it must be refused."""
    subscriptions = dict(state)
    if (change["op"] == "subscribe") == (change["id"] in subscriptions) or change.get("filter") == filters.MALFORMED:
        return None
    subscriptions[change["id"]] = change.get("filter")
    return tuple(sorted(item for item in subscriptions.items() if item[1]))


def merged(pairs):
    """Each state that is possible, with the outcomes of earlier deaths that lead to it."""
    worlds = collections.defaultdict(set)
    for state, outcomes in pairs:
        worlds[state] |= outcomes
    return worlds


class Checker:
    def __init__(self, history):
        self.history, self.events, self.ids, self.serials = history, {}, {}, {}
        self.broken, self.seen = collections.defaultdict(list), collections.Counter()
        self.settled = max((note.at for note in history.notes["settled"]), default=-math.inf)

    def require(self, holds, promise, process, *evidence):
        if not holds:
            self.broken[promise].append(" ".join(map(str, [process and process.actor, *evidence]))[:400])

    def judge(self, sessions=None):
        for name, lineage in self.history.publishers.items():
            self.check_processes(lineage)
            self.check_publisher(name, lineage)
        for lineage in sessions or self.history.sessions.values():
            self.check_processes(lineage)
            arrivals = self.check_deliveries(lineage)
            if (outcomes := self.check_exactness(lineage)) is not None:
                self.check_no_loss(lineage, outcomes, arrivals)
        self.check_ids()
        for note, where in (("bench", "by weir bench"), ("large_bench", "among many filters")):
            for _, bench in self.history.notes[note]:
                self.require(bench["status"] == 0, "bench", None, bench["report"])
                self.seen[f"deliveries checked {where}"] += json.loads(bench["report"] or "{}").get("deliveries", 0)
        for _, refusal in self.history.notes["refused_folder"]:
            self.require(refusal == {"status": 1, "said_why": True, "untouched": True}, "folders", None, refusal)
            self.seen["foreign folders refused"] += 1
        for _, quota in self.history.notes["publishing_quota"]:
            self.check_rate(**quota)
        for _, crowded in self.history.notes["crowded"]:
            self.seen["connections to the crowded edge"] += crowded["connections"]
        return self

    # ---- Every client ----

    def check_processes(self, lineage):
        ended_with = None
        for process, successor in itertools.zip_longest(lineage, lineage[1:]):
            answers, code = process.answers(), process.fatal()
            self.require(len(answers) <= len(process.sent), "answers", process, "more answers than requests")
            self.require(not ended_with or (code == ended_with and not process.lines("event", "ack"))
                         or process.kind == "stomp" and not process.got,
                         "no silent gap", process, "was not told of", ended_with)
            if code:
                self.seen[f"endings with {code}"] += 1
                last = process.got[-1]
                self.require(last.message["type"] == "fatal", "no silent gap", process, "went on after its end")
                is_due = successor and successor.began < last.at if code == "fenced" else \
                    self.history.may_end(process, process.lines("fatal")[0])
                self.require(is_due, "no needless end", process, last)
                ended_with = code if code != "fenced" and process.kind != "publisher" else ended_with
            if process.kind == "stomp":
                continue
            left = min(process.signals.get(name, math.inf) for name in ("SIGKILL", "SIGTERM"))
            self.require(code or process.ended >= left, "no needless end", process, "ended without a word")
            if not code and left > self.settled:
                due = sum(line.at < self.settled for line in process.sent)
                self.require(len(answers) >= due, "answers", process, due - len(answers), "were never answered")
            for request, answer in zip(process.sent, answers):
                self.require(request.at < self.fenced_at(successor) or answer.message["type"] != "ack",
                             "fencing", process, request, "was acknowledged")

    @staticmethod
    def fenced_at(successor):
        return next((line.at for line in successor.got if line.message["type"] == "ack"), math.inf) \
            if successor else math.inf

    # ---- Publishers ----

    def check_publisher(self, name, lineage):
        for index, (process, successor) in enumerate(itertools.zip_longest(lineage, lineage[1:])):
            answers, fenced_at = process.answers(), self.fenced_at(successor)
            self.seen["events unanswered at a publisher's end"] += bool(successor) * (len(process.sent) - len(answers))
            for line, (sent, attributes) in enumerate(process.sent):
                is_allowed = attributes["level"] < 100 and self.entitles(process, attributes)
                event = Event(name, (index, line), attributes, sent, is_void=not is_allowed or sent > fenced_at)
                self.events[attributes["serial"]] = event
                if line >= len(answers):
                    continue
                at, answer = answers[line]
                is_excused = answer.get("code") == "disk_full" and self.history.may_refuse(at)
                self.require(is_excused or (answer["type"] == "ack") == is_allowed, "answers", process, at, answer, attributes)
                if answer["type"] == "ack":
                    event.acknowledged = at
                    self.name_event(process, answer["id"], attributes["serial"])
                    self.require(not process.secure or process.name not in answer["id"], "tenants", process, answer)
                event.is_void |= answer["type"] == "error"
                self.seen["events acknowledged" if answer["type"] == "ack" else "events refused"] += 1

    def check_rate(self, tenant, per_second, slack):
        events = [event for event in self.events.values() if event.publisher[0] == tenant]
        began = min((event.sent for event in events), default=0)
        for count, at in enumerate(sorted(event.acknowledged for event in events if event.acknowledged < math.inf), 1):
            self.require(count <= per_second * (at - began) + slack, "quota", None, tenant, count, "in", at - began)
            self.seen["events acknowledged under a quota"] += 1

    @staticmethod
    def entitles(process, attributes):
        return not process.entitlement or filters.accepts(process.entitlement, attributes)

    def name_event(self, process, event_id, serial):
        self.require(self.ids.setdefault(serial, event_id) == event_id, "ids", process, event_id, "has two IDs")
        self.require(self.serials.setdefault(event_id, serial) == serial, "ids", process, event_id, "names two events")

    def check_ids(self):
        owners, last = {}, {}
        for serial in sorted(self.ids, key=lambda serial: self.events[serial].rank):
            event_id, publisher = self.ids[serial], self.events[serial].publisher
            self.require(last.get(publisher, 0) < number_of(event_id), "ids", None, event_id, "does not rise")
            last[publisher] = number_of(event_id)
            self.require(owners.setdefault(event_id.rpartition(":")[0], publisher) == publisher,
                         "tenants", None, event_id, "has another publisher's name")

    # ---- Subscribers ----

    def check_deliveries(self, lineage):
        """Returns the place at which each event first came."""
        arrivals, newest, finished = {}, {}, set()
        for index, process in enumerate(lineage):
            mine, newest_here = set(), {}
            for place, (at, message) in enumerate(process.got):
                if message["type"] != "event":
                    continue
                serial = message["attributes"].get("serial")
                event = self.events.get(serial)
                is_genuine = event and event.attributes == message["attributes"] and not event.is_void
                self.require(is_genuine, "genuine", process, at, message)
                if not event:
                    continue
                self.name_event(process, message["id"], serial)
                self.require(self.entitles(process, event.attributes), "tenants", process, at, message)
                self.require(serial not in mine, "once", process, at, message)
                self.require(serial not in finished, "clean close", process, at, message)
                self.require(newest_here.get(event.publisher, ()) <= event.rank, "order", process, at, message)
                if serial in arrivals:
                    self.seen["repeats after a restart"] += 1
                elif not self.may_have_been_sent_again(event):
                    self.require(newest.get(event.publisher, ()) < event.rank, "order", process, at, message)
                mine.add(serial)
                arrivals.setdefault(serial, (index, place))
                newest_here[event.publisher] = event.rank
                newest[event.publisher] = max(event.rank, newest.get(event.publisher, ()))
            if process.ended < process.signals.get("SIGTERM", -math.inf) + GOODBYE:
                self.seen["clean closes"] += 1
                finished |= {serial for serial in mine if not self.may_have_been_sent_again(self.events[serial])}
        return arrivals

    def may_have_been_sent_again(self, event):
        """The one exception that the promises make to order across a restart, and to a clean close."""
        return any(event.sent < note.at + 0.5 and note.at < event.acknowledged
                   for note in self.history.notes["disk_lost_in_a_double_crash"])

    def check_exactness(self, lineage):
        """Follows every way in which deaths may have settled unanswered changes. Returns the pairs of a process and a
        count of them that explain all that came after, or None if there are none."""
        worlds = {(): set()}
        for index, process in enumerate(lineage):
            requests = iter(process.sent)
            for at, message in process.lines("event", "ack", "error"):
                before = list(worlds)[:1]
                if message["type"] == "event":
                    worlds = {state: outcomes for state, outcomes in worlds.items() if message["subscriptions"] and
                              sorted(message["subscriptions"])
                              == [id for id, selector in state if filters.accepts(selector, message["attributes"])]}
                elif request := next(requests, None):
                    change, is_ack = request.message, message["type"] == "ack"
                    self.require((message["op"], message["id"]) == (change["op"], change["id"]), "answers", process, at)
                    self.seen["changes acknowledged" if is_ack else "changes refused"] += 1
                    worlds = merged((after if is_ack else state, outcomes) for state, outcomes in worlds.items()
                                    if ((after := apply(state, change)) is not None) == is_ack)
                if not worlds:
                    return self.require(False, "exact", process, at, message | {"attributes": None}, before)
            unanswered = [line.message for line in requests]
            self.seen["changes unanswered at a subscriber's end"] += len(unanswered) * (process is not lineage[-1])
            step = lambda state, change: state if (after := apply(state, change)) is None else after
            worlds = merged((later, outcomes | {(index, count)}) for state, outcomes in worlds.items()
                            for count, later in enumerate(itertools.accumulate(unanswered, step, initial=state)))
        return set().union(*worlds.values())

    def versions_of(self, lineage, outcomes):
        timelines = collections.defaultdict(lambda: [Version(None, -math.inf)])
        for index, process in enumerate(lineage):
            answers = [(place, line) for place, line in enumerate(process.got)
                       if line.message["type"] in ("ack", "error")][:len(process.sent)]
            most = max(count for owner, count in outcomes if owner == index)
            for (sent, change), answer in itertools.zip_longest(process.sent[:len(answers) + most], answers):
                if change.get("filter") == filters.MALFORMED or answer and answer[1].message["type"] == "error":
                    continue
                timeline, version = timelines[change["id"]], Version(change.get("filter"), sent)
                if answer:
                    version.answer = (index, answer[0])
                    for older in itertools.takewhile(lambda older: older.until == math.inf, reversed(timeline)):
                        older.until = answer[1].at
                timeline.append(version)
        for timeline in timelines.values():  # A fenced process overlaps its successor.
            for later, earlier in itertools.pairwise(reversed(timeline)):
                earlier.since, earlier.until = min(earlier.since, later.since), min(earlier.until, later.until)
        return timelines.values()

    def check_no_loss(self, lineage, outcomes, arrivals):
        last = lineage[-1]
        # A session that was told of its end may lack the newest events, but none before one that it was given.
        was_told = any(process.fatal() not in (None, "fenced") for process in lineage)
        due_by = max((note.at for note in self.history.notes["settled"] if not was_told and note.at < last.ended),
                     default=-math.inf)
        newest = {}
        for event in map(self.events.get, arrivals):
            newest[event.publisher] = max(event.rank, newest.get(event.publisher, ()))
        owed = set()
        # No subscription covers an event that was acknowledged before the session began, and none is due after its end.
        began, ended = lineage[0].began, max(process.ended for process in lineage)
        events = [(serial, event) for serial, event in self.events.items()
                  if began <= event.acknowledged < math.inf and event.sent <= ended]
        for timeline in self.versions_of(lineage, outcomes):
            sinces, untils = [version.since for version in timeline], [version.until for version in timeline]
            deadlines = [*itertools.accumulate((version.answer for version in reversed(timeline)), min)][::-1]
            for serial, event in events:
                first, end = bisect.bisect_left(untils, event.sent), bisect.bisect_right(sinces, event.acknowledged)
                if not all(version.selector and filters.accepts(version.selector, event.attributes)
                           for version in timeline[first:end]) or not self.entitles(last, event.attributes):
                    continue
                owed.add(serial)
                self.seen["deliveries owed while a change was in flight"] += end - first > 1
                deadline = deadlines[end] if end < len(timeline) else (math.inf,)
                if serial in arrivals:
                    self.require(arrivals[serial] < deadline, "no loss", last, self.ids[serial], "came too late")
                elif (deadline != (math.inf,) or event.acknowledged < due_by
                      or event.rank < newest.get(event.publisher, ())):
                    self.require(False, "no loss", last, self.ids[serial], f"sent at {event.sent} never came")
        self.seen["deliveries owed over STOMP" if last.kind == "stomp" else "deliveries owed"] += len(owed)
