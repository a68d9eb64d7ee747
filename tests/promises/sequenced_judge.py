"""Judges what the clients of sequenced_load.py got. Every tape must have each feed's ticks 1, 2, 3 and so on, whoever sent them."""
import collections
import ipaddress
import math
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from judge import Judge, Process

MENDS = ("start", "resume", "mend", "room", "release")
LEAST_ABSENCE = 0.25  # A holder that has lost its connection keeps the name for twice as long.


def has_struck(fault: dict, broker: str, hosts: list[str]) -> bool:
    """A fault in the network has two sides, of names, addresses and networks. One that names nothing may strike anything."""
    places = [fault["node"]] if "node" in fault else [*fault.get("these", [broker]), *fault.get("those", [])]
    networks = [ipaddress.ip_network(place, strict=False) for place in places if place[0].isdigit()]
    return broker in places or any(ipaddress.ip_address(host) in network for host in hosts for network in networks)


class SequencedJudge:
    def __init__(self, judge: "Judge") -> None:
        self.judge = judge
        self.senders = [process for process in judge.processes.values() if process.role == "sender"]
        self.sent = {(process.name, line["tick"], process.number): time for process in self.senders for time, line in process.sent}
        self.senders_of = collections.defaultdict(list)
        for (feed, tick, sender), time in self.sent.items():
            self.senders_of[feed, tick].append((sender, time))
        self.published: dict[tuple[str, int], tuple[int, str]] = {}  # The sender and the ID of each feed's tick.
        self.answered: dict[tuple[str, int], float] = {}  # When anybody was first told that it is saved.
        # Only ticks up to these can have been given up.
        self.resumed_after = {process.name: process.options.get("morning", 0) + process.options["resume-after"]
                              for process in self.senders if "resume-after" in process.options}
        self.first_resumption = min((process.began for process in self.senders if "resume-after" in process.options), default=math.inf)

    def run(self) -> None:
        for process in self.senders:
            self.read_sender(process)
        for (role, *_), processes in self.judge.names.items():
            if role == "tape":
                self.read_tape(processes)
        for (feed, tick), (sender, id) in self.published.items():
            if (answered := self.answered.get((feed, tick), math.inf)) < self.sent[feed, tick, sender]:
                self.judge.broke("sequence", answered, f"tick {tick} of {feed} was called a duplicate before {id} was sent")
            earlier_sender, earlier_id = self.published.get((feed, tick - 1), (sender, ":-1"))
            self.judge.counts["takeovers by a standby"] += earlier_sender != sender and feed != "daily"
            if int(earlier_id.rpartition(":")[2]) >= int(id.rpartition(":")[2]):
                self.judge.broke("sequence", self.sent[feed, tick, sender], f"tick {tick} is {id}, and the one before it {earlier_id}")

    def note_published(self, process: "Process", time: float, key: tuple[str, int], copy: tuple[int, str]) -> None:
        if self.published.setdefault(key, copy) != copy:
            self.judge.broke("sequence", time, f"{key} was published as {copy} and as {self.published[key]}", process)

    def read_sender(self, process: "Process") -> None:
        for (_, line), (time, answer) in zip(process.sent, process.answers()):
            if answer["type"] == "error":
                return self.judge.broke("sequence", time, f"{line} was answered {answer}", process)
            key = process.name, line["tick"]
            self.answered[key] = min(time, self.answered.get(key, time))
            self.judge.counts["ticks called duplicates" if answer.get("duplicate") else "ticks published"] += 1
            if answer.get("duplicate") and (time < self.first_resumption or line["tick"] > self.resumed_after.get(process.name, 0)) \
                    and not any(sent < time and sender != process.number for sender, sent in self.senders_of[key]):
                self.judge.broke("sequence", time, f"{line} was called a duplicate, though no other process had sent it", process)
            if not answer.get("duplicate"):
                self.judge.counts["epochs begun"] += line.get("number") == 1
                self.note_published(process, time, key, (process.number, answer["id"]))
        if process.fatal and process.fatal[1]["code"] == "fenced" and not self.may_have_seemed_dead(process, process.fatal[0]):
            self.judge.broke("standby", process.fatal[0], "lost its name, though nothing had failed", process)

    def may_have_seemed_dead(self, process: "Process", time: float) -> bool:
        """Only what has happened since status last exited 0, five seconds or more before, counts. The holder must have been disturbed, or a
        fault must have struck its broker or its link. Any other fault is an excuse only if the holder had to look for its stream."""
        healthy = max((note["began"] for note in self.judge.notes["status"] if note["code"] == 0 and note["time"] < time - 5), default=0)
        mended = max((note["time"] for note in self.judge.notes["mended"] if note["time"] < healthy), default=process.began)
        if any(mended < sent < time for sent, _ in process.signals):
            return True
        faults = [fault for fault in self.judge.notes["fault"] if mended < fault["time"] < time and fault["what"] not in MENDS]
        # The last time that another process got the name, and what the holder knew until then.
        taken_at, rival = max(((at, line) for other in self.senders if other.name == process.name and other.number != process.number
                               for at, line in other.got if line.get("state") == "connected" and at < time + 1),
                              key=lambda item: item[0], default=(time, {}))
        states = [line for at, line in process.got if line["type"] == "status" and at < taken_at - LEAST_ABSENCE]
        if not states or states[-1]["state"] != "connected" or states[-1]["broker"] != rival.get("broker", states[-1]["broker"]):
            return bool(faults)
        return any(has_struck(fault, states[-1]["broker"], [states[-1]["address"].rpartition(":")[0], process.host]) for fault in faults)

    def read_tape(self, processes: list["Process"]) -> None:
        reached: dict[str, int] = collections.Counter()
        arrivals: dict[tuple[str, int], float] = {}
        was_told = False
        for process in processes:
            latest: dict[str, int] = {}
            for time, line in process.got:
                if line["type"] != "event":
                    continue
                feed, tick, sender = (line["attributes"].get(name) for name in ("feed", "tick", "sender"))
                if self.sent.get((feed, tick, sender), math.inf) > time or line["subscriptions"] != [1]:
                    return self.judge.broke("genuine", time, f"got {line}", process)
                self.note_published(process, time, (feed, tick), (sender, line["id"]))
                if tick <= latest.get(feed, 0):
                    self.judge.broke("sequence", time, f"got tick {tick} of {feed} after {latest[feed]}", process)
                elif tick > (before := latest.get(feed, reached[feed])) + 1 and not (was_told and tick - 1 <= self.resumed_after.get(feed, 0)):
                    self.judge.broke("gap" if was_told else "sequence", time, f"got tick {tick} of {feed} next after {before}", process)
                latest[feed], reached[feed] = tick, max(tick, reached[feed])
                arrivals.setdefault((feed, tick), time)
                self.judge.counts["ticks delivered after an accepted gap" if was_told else "ticks delivered"] += 1
            was_told |= bool(process.fatal) and process.fatal[1]["code"] == "data_lost"
        self.judge_end(processes, [key for key in self.answered if key[1] > max(reached[key[0]], was_told * self.resumed_after.get(key[0], 0))])
        for outage in self.judge.notes["site_down"]:
            if processes[0].name in outage["tapes"]:
                self.judge_outage(processes[-1], outage, arrivals)

    def judge_end(self, processes: list["Process"], lacking: list[tuple[str, int]]) -> None:
        last = processes[-1]
        if last.is_finished and lacking:
            self.judge.broke("sequence", self.answered[lacking[0]], f"never got {len(lacking)} ticks that were answered, such as {lacking[0]}", last)
        for time, answer in last.answers():
            if answer["type"] == "error":
                self.judge.broke("state", time, f"its last change was answered {answer}", last)
        for loss in self.judge.notes["allow"] if last.fatal else []:
            brokers = [line["broker"] for process in processes for time, line in process.got if line.get("state") == "connected" and time < loss["time"]]
            if "nodes" in loss and brokers[-1] not in loss["nodes"]:
                self.judge.broke("gap", last.fatal[0], f"its broker {brokers[-1]} was not lost, yet it cannot go on: {last.fatal[1]}", last)

    def judge_outage(self, process: "Process", outage: dict, arrivals: dict[tuple[str, int], float]) -> None:
        owed = [key for key, time in self.answered.items() if key[0] in outage["feeds"] and outage["began"] < time < outage["owed_until"]]
        self.judge.counts["ticks owed while a site was down"] += len(owed)
        if held := [key for key in owed if arrivals.get(key, math.inf) > outage["time"]]:
            self.judge.broke("site_down", outage["began"], f"{len(held)} ticks of living sites did not come meanwhile, such as {held[0]}", process)
