"""The record of a run, grouped by client and process."""

import collections
import math
from dataclasses import dataclass, field

import record

Line = collections.namedtuple("Line", "at message")


@dataclass
class Process:
    actor: str
    kind: str
    tenant: str
    name: str
    life: int
    entitlement: str | None
    secure: bool
    began: float
    ended: float = math.inf
    sent: list = field(default_factory=list)
    got: list = field(default_factory=list)
    signals: dict = field(default_factory=dict)

    def lines(self, *types):
        return [line for line in self.got if line.message["type"] in types]

    def answers(self):
        return self.lines("ack", "error")

    def fatal(self):
        return next((line.message["code"] for line in self.lines("fatal")), None)


class History:
    def __init__(self, path):
        self.notes, processes = collections.defaultdict(list), {}
        for at, actor, verb, content in record.read(path):
            if actor == "-":
                self.notes[verb].append(Line(at, content))
            elif verb == "began":
                processes[actor] = Process(actor, began=at, **content)
            elif verb == "ended":
                processes[actor].ended = at
            elif verb == "signalled":
                processes[actor].signals[content["signal"]] = at
            else:
                getattr(processes[actor], verb).append(Line(at, content))
        # The processes of each name, in the order in which they began.
        self.publishers, self.sessions = collections.defaultdict(list), collections.defaultdict(list)
        for process in processes.values():
            names = self.publishers if process.kind == "publisher" else self.sessions
            names[process.tenant, process.name, process.life].append(process)
        for lineage in self.sessions.values():
            if lineage[0].kind == "stomp":
                translate_stomp(lineage, self.notes["start"])

    def may_end(self, process, line):
        """Whether something had been done that allows this `fatal` line."""
        return any(note.at < line.at and note.message["code"] == line.message["code"]
                   and (note.message.get("tenant", process.tenant), note.message.get("name", process.name))
                   == (process.tenant, process.name) for note in self.notes["may_end"])

    def may_refuse(self, at):
        """Whether disks were being filled on purpose at that time."""
        latest = lambda what: max((note.at for note in self.notes[what] if note.at < at), default=0)
        return latest("may_refuse") > latest("may_not_refuse")


def is_passing(code, frames, starts):
    """A broker that has not reached etcd cannot let anyone in."""
    first = frames[0].message
    if code != "unavailable" or first["command"] != "ERROR":
        return False
    # A broker that has just started knows no credentials yet, and limits how many it looks up in etcd.
    is_just_after_a_start = any(0 <= frames[0].at - start.at < 5 for start in starts)
    return "etcd" in first["body"] or (is_just_after_a_start and "too many credentials" in first["body"])


def translate_stomp(connections, starts):
    """Translates a STOMP client's frames into the lines of `weir sub`. Only the first SUBSCRIBE changes anything: the
    rest resume it."""
    has_subscribed = False
    for connection in connections:
        frames, connection.got = connection.got, []
        connection.sent = [Line(at, {"op": "subscribe", "id": 0, "filter": frame["headers"]["selector"]})
                           for at, frame in connection.sent if not has_subscribed]
        for at, frame in frames:
            headers = frame["headers"]
            if frame["command"] == "RECEIPT" and not has_subscribed:
                has_subscribed = True
                connection.got.append(Line(at, {"type": "ack", "op": "subscribe", "id": 0}))
            elif frame["command"] == "MESSAGE":
                attributes = {"serial": int(headers["serial"]), "level": int(headers["level"]), "hue": headers["hue"],
                              "venue": headers["venue"], "$payload": frame["body"]}
                connection.got.append(Line(at, {"type": "event", "id": headers["message-id"].replace("\\c", ":"),
                                                "subscriptions": [0], "attributes": attributes}))
            elif frame["command"] == "ERROR" and not is_passing(headers["code"], frames, starts):
                connection.got.append(Line(at, {"type": "fatal", "code": headers["code"]}))
