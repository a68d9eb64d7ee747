"""Judges what the clients of keyed_load.py got, against each publisher's history: its acknowledged events, in order.

Event number i of a history has two slots in a session's lines: 2i for the event, and 2i + 1 for its leave. A session is right if each
acknowledgement can be put at one point of each history, so that the snapshot is the table there and the lines are those of the slots between.
"""
import bisect
import collections
import datetime
import functools
import math
import types

from selector import accepts, view

NEVER = math.inf
CLOCK_SLACK = 0.05  # Seconds by which the record's clock and an event's time may differ.
OVERHEAD_BYTES = 256  # What a waiting line takes in a broker's memory, besides its content.


class Breach(Exception):
    """Its arguments are the rule and what happened."""


class History:
    def __init__(self):
        self.events, self.table = [], {}

    def add(self, attributes, key_names, id, sent, acked):
        key = tuple(attributes[name] for name in key_names)
        event = types.SimpleNamespace(history=self, rank=len(self.events), id=id, attributes=attributes, view=view(attributes), sent=sent, acked=acked,
                                      key=key, shown_key=dict(zip(key_names, key)), deletes=attributes.get("$delete") is True,
                                      replaces=self.table.pop(key, None), replaced_at=NEVER, time=None)
        if event.replaces:
            event.replaces.replaced_at = event.rank
        if not event.deletes:
            self.table[key] = event
        event.table = tuple(self.table.values())
        self.events.append(event)
        return event

    def table_at(self, slot):
        return self.events[slot // 2 - 1].table if slot else ()

    def slots_between(self, since, until):
        """The points that are after all that was acknowledged by `since`, and before all that was sent after `until`."""
        return range(2 * bisect.bisect_left(self.events, since, key=lambda event: event.acked),
                     2 * bisect.bisect_right(self.events, until, key=lambda event: event.sent) + 1, 2)


class Cursor:
    """Where in one history a session may be."""

    def __init__(self, session, history):
        self.session, self.history = session, history
        self.slots = self.at_change = [0]

    def due(self, slot):
        """The subscriptions that the line of that slot must list."""
        event, session = self.history.events[slot // 2], self.session
        if slot % 2 == 0:
            return session.matches(event)
        stay = [] if event.deletes else session.matches(event)
        return [id for id in session.matches(event.replaces) if id in session.leaves and id not in stay] if event.replaces else []

    def describe(self, slot):
        return f"the {'leave' if slot % 2 else 'event'} {self.history.events[slot // 2].id} for {self.due(slot)}"

    def passed_over(self, slot):
        return Breach("leave" if slot % 2 else "keyed_event", f"{self.describe(slot)} never came")

    def restart(self):
        """A later process may get again what came since the last change."""
        self.slots = range(self.at_change[0], self.slots[-1] + 1)

    def take(self, slot, subscriptions):
        rule = "leave" if slot % 2 else "keyed_event"
        if slot < self.slots[0]:
            raise Breach(rule, f"{self.describe(slot)} came again, out of order, or from before its change or start")
        if not subscriptions or subscriptions != self.due(slot):
            raise Breach(rule, f"{self.describe(slot)} came for {subscriptions}")
        for skipped in filter(self.due, range(self.last_start(slot), slot)):
            raise self.passed_over(skipped)
        self.slots = [slot + 1]

    def first_owed(self, points):
        """For each point, a slot before it whose line should have come, or None."""
        next_due = functools.cache(lambda start: next(filter(self.due, range(start, points[-1])), NEVER))
        return [next_due(start) if (start := self.last_start(point)) < point and next_due(start) < point else None for point in points]

    def last_start(self, slot):
        return self.slots[bisect.bisect_right(self.slots, slot) - 1]

    def change(self, points):
        points = [point for point in points if point >= self.slots[0]]
        if not points:
            raise Breach("keyed_event", "a change took effect before what had come already")
        owed = self.first_owed(points)
        if None not in owed:
            raise self.passed_over(owed[0])
        self.settle([point for point, slot in zip(points, owed) if slot is None])

    def settle(self, points):
        self.slots = self.at_change = points

    def snapshot(self, id, shown):
        rows = {row.id for row in shown}

        def wrong(point):
            return rows ^ {event.id for event in self.history.table_at(point) if id in self.session.matches(event)}
        since, until = max((row.rank for row in shown), default=-1), min((row.replaced_at for row in shown), default=NEVER)
        candidates, points = {point for point in self.slots if since < point // 2 <= until}, []
        # Every row is in the table at all of those points, so only the number of other values that the filter accepts changes.
        wrong_count = candidates and len(wrong(min(candidates)))
        for point in range(min(candidates), max(candidates) + 1, 2) if candidates else []:
            if point in candidates and not wrong_count:
                points.append(point)
            for event in self.history.events[point // 2:point // 2 + 1]:
                wrong_count += not event.deletes and id in self.session.matches(event)
                wrong_count -= bool(event.replaces) and id in self.session.matches(event.replaces)
        if not points:
            nearest = min(map(wrong, self.slots), key=len)
            raise Breach("snapshot", f"that of {id} fits no point. At best it lacks {sorted(nearest - rows)[:4]} and has {sorted(nearest & rows)[:4]} too many")
        self.settle(points)


class ConflatingCursor(Cursor):
    """Any line may be left out, if its key ends up right by the next acknowledgement."""

    def __init__(self, session, history):
        super().__init__(session, history)
        self.settle([0])

    def settle(self, points):
        super().settle(points)
        self.taken, self.shown = set(), {}

    def restart(self):
        self.slots = self.at_change

    def take(self, slot, subscriptions):
        due, event = self.due(slot), self.history.events[slot // 2]
        if slot < self.slots[0]:
            raise Breach("conflation", f"{self.describe(slot)} came again, out of order, or from before its change or start")
        if not subscriptions or not (set(subscriptions) <= set(due) if slot % 2 else subscriptions == due):
            raise Breach("conflation", f"{self.describe(slot)} came for {subscriptions}")
        self.shown |= {(id, event.key): slot for id in subscriptions if slot % 2 or not event.deletes}
        self.taken.add(slot)
        self.slots = [slot + 1]

    def first_owed(self, points):
        """The last line of each key is owed, and so is its last line for each subscription that wants leaves."""
        first_taken, reached, owed, found = min(self.taken, default=NEVER), None, {}, []
        for point in points:
            start = self.at_change[bisect.bisect_right(self.at_change, min(first_taken, point)) - 1]
            if not reached or reached[0] != start:
                reached, owed = (start, start), {}
            for slot in range(reached[1], point):
                event = self.history.events[slot // 2]
                for id in self.due(slot):
                    owed.pop(event.key, None) if slot in self.taken else owed.update({event.key: slot})
                    # An event that deletes its key brings it into no subscription.
                    if id in self.session.leaves and (slot % 2 or not event.deletes):
                        owed.pop((id, event.key), None) if self.shown.get((id, event.key)) == slot else owed.update({(id, event.key): slot})
            reached = start, point
            found.append(next(iter(owed.values()), None))
        return found

    def passed_over(self, slot):
        return Breach("conflation", f"{self.describe(slot)} was the last of its key, and never came")


class Screen:
    """One session, through all its processes. It is followed as far as its first breach."""

    def __init__(self, keys, processes):
        self.keys, self.judge, self.processes, first = keys, keys.judge, processes, processes[0]
        self.filters, self.leaves, self.matched, self.interval = {}, set(), {}, first.options["conflate"]
        self.entitlement = accepts(self.judge.entitlements(first.tenant, first.began, first.began).pop())
        self.cursors = {history: (ConflatingCursor if self.interval else Cursor)(self, history) for history in keys.histories.values()}
        self.start, self.start_time = first.options.get("from"), -NEVER
        if self.start and self.start not in keys.events:
            self.start_time = keys.record_time(self.start)
        event = keys.events.get(self.start)  # A leave shows its ID to those who may see the value that it replaces.
        self.is_start_withheld = event and not any(one and self.entitlement(*one.view) for one in (event, event.replaces))

    def matches(self, event):
        if (found := self.matched.get(event.id)) is None:
            found = self.matched[event.id] = sorted(id for id, test in self.filters.items() if test(*event.view) and self.entitlement(*event.view))
        return found

    def run(self):
        for process in self.processes:
            first_filters = [(None, {"op": "subscribe", "id": id, "filter": text, "leaves": process.options["leaves"]})
                             for id, text in enumerate(process.options.get("filters", []), 1)]
            self.changes, self.snapshots = collections.deque(first_filters + process.sent), collections.Counter()
            self.counted_since, self.lines_of_key, self.early_flushes = process.began, collections.Counter(), 0
            for place, (time, line) in enumerate(process.got):
                if time > self.keys.until:
                    return
                try:
                    self.read(process, place, time, line)
                except Breach as breach:
                    return self.judge.broke(breach.args[0], time, breach.args[1], process)
            self.judge.counts["processes ended with a snapshot unanswered"] += any(change.get("snapshot") for _, change in self.changes)
            for cursor in self.cursors.values():
                cursor.restart()

    def read(self, process, place, time, line):
        self.judge.counts[f"keyed lines: {line['type']}"] += 1
        if line["type"] in ("event", "left"):
            self.read_live(time, line)
        elif line["type"] == "ack":
            self.read_ack(process, place, time, line)
        elif line["type"] in ("snapshot", "snapshot_end"):
            if not self.snapshots[line["id"]] or line.get("incomplete"):
                raise Breach("snapshot", f"nothing explains {str(line)[:200]}")
            self.snapshots[line["id"]] -= line["type"] == "snapshot_end"
        elif line["type"] == "error":
            raise Breach("answer", f"a sound change was answered {line}")
        elif line.get("code") == "data_lost":
            since = self.keys.events[self.start].sent if self.start in self.keys.events else self.start_time
            may_be_gone = since < max(0, time - self.keys.keep) or self.judge.is_disk_full(since, time)
            if not self.start or self.filters or not (may_be_gone or self.is_start_withheld):
                raise Breach("replay", f"its start was at {since:.3f} s, and it was told {line}")

    def read_live(self, time, line):
        event, is_leave = self.keys.event_of(line), line["type"] == "left"
        if any(self.snapshots[id] for id in line["subscriptions"]):
            raise Breach("snapshot", f"{event.id} came before the end of the snapshot")
        if not is_leave and event.time < self.start_time:
            raise Breach("replay", f"{event.id} was saved before the start")
        self.cursors[event.history].take(2 * event.rank + is_leave, sorted(line["subscriptions"]))
        self.early_flushes += (len(str(line)) + OVERHEAD_BYTES) / self.keys.most_waiting_bytes if self.interval else 0
        if self.interval and not is_leave:
            self.lines_of_key[event.history, event.key] += 1
            if self.lines_of_key[event.history, event.key] > 2 + self.early_flushes + (time - self.counted_since) / self.interval:
                raise Breach("conflation", f"{self.lines_of_key[event.history, event.key]} events of {event.key} came in {time - self.counted_since:.3f} s")

    def read_ack(self, process, place, time, line):
        sent, change = self.changes.popleft() if self.changes else (None, {})
        if (line["op"], line["id"]) != (change.get("op"), id := change.get("id")):
            raise Breach("answer", f"{line} answers {change}")
        if not sent and self.is_start_withheld:
            raise Breach("replay", f"it began at {self.start}, which its entitlement withholds")
        for history, cursor in self.cursors.items():
            cursor.change(history.slots_between(sent, time)) if sent else cursor.settle(self.start_in(history))
        self.counted_since, self.lines_of_key, self.early_flushes, self.matched = sent or process.began, collections.Counter(), 0, {}
        self.filters.pop(id, None), self.leaves.discard(id)
        if change["op"] != "unsubscribe":
            self.filters[id] = accepts(change["filter"])
            change.get("leaves") and self.leaves.add(id)
        self.judge.counts["replays"] += not sent and id == 1
        if change.get("snapshot"):
            self.judge.counts["snapshots in flight as a node was struck"] += bisect.bisect(self.keys.strikes, sent) < bisect.bisect(self.keys.strikes, time)
            self.read_snapshot(id, (process.got[at][1] for at in range(place, len(process.got))))

    def start_in(self, history):
        event = self.keys.events.get(self.start)
        if event and event.history is history:
            return [2 * event.rank]
        since, until = (event.sent - CLOCK_SLACK, event.acked + CLOCK_SLACK) if event else (self.start_time, self.start_time)
        return history.slots_between(since - CLOCK_SLACK, until + 0.001)

    def read_snapshot(self, id, lines):
        rows, earlier = [], self.snapshots[id]
        self.snapshots[id] += 1
        for line in lines:
            if line["type"] == "snapshot" and line["id"] == id and not earlier:
                rows.append(self.keys.event_of(line))
            elif line["type"] == "snapshot_end" and line["id"] == id and (earlier := earlier - 1) < 0:
                break
        else:
            return  # The process ended first. Any later line of that subscription is a breach.
        if len({row.id for row in rows}) < len(rows):
            raise Breach("snapshot", f"that of {id} has a value twice")
        for history, cursor in self.cursors.items():
            cursor.snapshot(id, [row for row in rows if row.history is history])


class KeyedJudge:
    def __init__(self, judge):
        self.judge, self.histories, self.events, world = judge, collections.defaultdict(History), {}, judge.notes["world"][0]
        self.epoch, self.keep = world["unix"], float(world["settings"].get("keep", "0s").removesuffix("s"))
        self.most_waiting_bytes = int(world["settings"].get("client_backlog_bytes", "32768KiB").removesuffix("KiB")) << 10
        self.strikes = [fault["time"] for fault in judge.notes["fault"] if fault["what"] in ("kill", "pause", "cut")]
        self.until = min((note["time"] for note in judge.notes["allow"] if note["code"] == "data_lost"), default=NEVER)

    def record_time(self, text):
        return datetime.datetime.fromisoformat(text).timestamp() - self.epoch

    def run(self, only_lives):
        lives = collections.defaultdict(list)
        for process in self.judge.processes.values():
            process.role == "quoter" and self.read_publisher(process)
            process.role == "screen" and lives[process.life].append(process)
        for life, processes in lives.items():
            if processes[0].began < self.until and (not only_lives or life in only_lives):
                Screen(self, processes).run()
        for history in self.histories.values():
            timed = [event for event in history.events if event.time is not None]
            for earlier, later in zip(timed, timed[1:]):
                later.time < earlier.time and self.judge.broke("time", later.sent, f"{later.id} has an earlier time than {earlier.id}")

    def read_publisher(self, process):
        names, answers = process.options["key"].split(","), process.answers()
        for (sent, attributes), (time, answer) in zip(process.sent, answers):
            has_key = all(name in attributes for name in names)
            if answer["type"] == "ack" and has_key:
                self.events[answer["id"]] = self.histories[process.name].add(attributes, names, answer["id"], sent, time)
                self.judge.counts["keyed events"] += 1
            elif not (answer.get("code") == "invalid_event" and not has_key or answer.get("code") == "disk_full" and self.judge.is_disk_full(sent, time)):
                self.judge.broke("answer", time, f"serial={attributes['serial']} was answered {answer}", process)
        if len(answers) < len(process.sent):  # From here on the history is unknown. The other rules say whether that has an excuse.
            self.until = min(self.until, process.sent[len(answers)][0])

    def event_of(self, line):
        event = self.events.get(line["event" if line["type"] == "snapshot" else "id"])
        shown, sent = (line["key"], event and event.shown_key) if line["type"] == "left" else (line["attributes"], event and event.attributes)
        if shown != sent or [type(value) for value in shown.values()] != [type(sent[name]) for name in shown]:
            raise Breach("genuine", f"got {str(line)[:300]}, which was sent as {str(sent)[:300]}")
        if line["type"] != "left":
            time = self.record_time(line["time"])
            if event.time not in (None, time) or not event.sent - CLOCK_SLACK <= time <= event.acked + CLOCK_SLACK:
                raise Breach("time", f"{event.id} was sent at {event.sent} and acknowledged at {event.acked}. Its time is {time}, and was {event.time}")
            event.time = time
        return event
