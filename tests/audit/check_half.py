"""Checks what a record says about `weir status`, hosts, revocations, full disks, STOMP's headers and a hostile tenant.
It also forges the record, to show that each of those checks can fail."""

import bisect
import collections
import copy
import itertools
import math
import re

import headers
from history import Line

RESUMING = 5  # Seconds for which a client may still be finding its broker, once the cluster is well.
NOTICING = 6  # Seconds in which a disk that crawls must be noticed. journal/slow-disks.md says about 3.
MOVING = 10  # "Within seconds", for logs to leave a disk that hangs or crawls.
# Resident memory, as a multiple of `memory_limit`. journal/filter-costs.md puts the gateway's quarter and the index's sixth on
# top of the limit. The rest is for the program itself, and for what is taken between two looks at the limit.
MEMORY_SLACK = 2
# The share of a disk that is used before anything gives way: half of what the reserve leaves, less a segment or two.
LEAST_USE = 0.35


def faults(history):
    """Each time during which a node was dead or paused or had a failing disk, as its name, start and end."""
    notes = history.notes
    ends = collections.defaultdict(list)
    for at, note in notes["start"] + notes["retiring"]:
        ends["SIGKILL", note["node"]].append(at)
    for at, note in notes["signal"]:
        for node in note["nodes"]:
            ends["SIGSTOP", node].append(at)
    for at, note in notes["disk_mended"]:
        ends["disk", note["node"]].append(at)
    end_of = lambda kind, node, at: min((end for end in ends[kind, node] if end > at), default=math.inf)
    for at, note in notes["signal"]:
        if note["signal"] in ("SIGKILL", "SIGSTOP"):
            yield from ((node, at + 0.2, end_of(note["signal"], node, at)) for node in note["nodes"])
    for at, note in notes["disk_slowed"]:
        yield note["node"], at + (0.2 if note["delay_ms"] > 60_000 else NOTICING), end_of("disk", note["node"], at)


def sole_failure(history, failures, began, ended):
    """The node that was failed throughout that time, if no other has failed since the cluster was last seen healthy."""
    healthy = max((note["began"] for at, note in history.notes["status"] if at < began and not note["exit"]), default=0)
    slowed = {note["node"] for at, note in history.notes["disk_slowed"] if ended - NOTICING < at < ended}
    since = [(node, start, end) for node, start, end in failures
             if start - (NOTICING if node in slowed else 0.2) < ended and healthy < end]
    return next((node for node, start, end in since if len(since) == 1 and start < began and ended < end), None)


def long_waits(history):
    """Each request that waited for long, as its process and the times of its sending and its answer."""
    for lineage in itertools.chain(history.publishers.values(), history.sessions.values()):
        for process in lineage:
            if process.kind == "stomp" or "SIGSTOP" in process.signals:
                continue
            answered = itertools.chain((line.at for line in process.answers()), itertools.repeat(process.ended))
            yield from ((process, sent.at, at) for sent, at in zip(process.sent, answered) if RESUMING < at - sent.at < math.inf)


def refusals(history):
    """Each time during which all of a publisher's events were refused for lack of room."""
    for process in itertools.chain(*history.publishers.values()):
        answers = [line for line in process.answers() if line.message["type"] == "ack" or line.message["code"] == "disk_full"]
        for kind, run in itertools.groupby(answers, lambda line: line.message["type"]):
            if kind == "error":
                run = list(run)
                yield process, run[0].at, run[-1].at


class HalfJudge:
    def __init__(self, history):
        self.history, self.broken, self.seen = history, collections.defaultdict(list), collections.Counter()

    def require(self, holds, promise, *evidence):
        if not holds:
            self.broken[promise].append(" ".join(map(str, evidence))[:600])

    def judge(self):
        self.check_status()
        notes = self.history.notes
        for at, note in notes["logs_left_a_disk"]:
            self.require(note["seconds"] < MOVING, "failing disk", at, note)
        for at, note in notes["etcd_members_compared"]:
            self.require(len(set(note["contents"])) == 1, "one etcd", at, note)
        revoked = {note["tenant"] for _, note in notes["revoked"]}
        for process in itertools.chain(*self.history.sessions.values()):
            if process.tenant in revoked:
                self.require(not process.lines("ack", "event"), "revoked", process.actor, "was let in")
                self.seen["revoked credentials tried"] += 1
        self.check_revocations()
        self.check_that_faults_were_real()
        self.check_attacks()
        for at, note in notes["room_ran_out"]:
            self.require(note["fullest"] > LEAST_USE, "room", at, note)
            self.require(any(then < at - 1 and note["session"] in " ".join(status["warnings"])
                             for then, status in notes["status"]), "warning", at, note)
        for _, note in notes["headers"]:
            due = [turn for turn, text in enumerate(note["texts"]) if headers.MEANINGS[note["selector"]](text)]
            wrong = [note["texts"][turn] for turn in set(due) ^ set(note["taken"])]
            self.require(note["taken"] == due, "headers", note["by"], note["selector"], "is wrong about", wrong)
        for what in ("names_reopened", "killed_on_the_word_of_status", "etcd_went_back", "logs_left_a_disk",
                     "link_was_broken", "host_was_lost", "room_ran_out", "headers", "segment_damaged"):
            if notes[what]:
                self.seen[what.replace("_", " ")] = len(notes[what])
        return self

    def check_revocations(self):
        for at, note in self.history.notes["revocation"]:
            named = set(note["unconfirmed"])
            self.require(note["exit"] == (1 if named else 0) and set(note["unreachable"]) <= named <= set(note["failed"]),
                         "revoke names the broker", at, note)
            self.require(note.get("was_cut", True), "revoking cuts connections", at, note)
            self.seen["revocations while a disk was failing"] += note["failed"] != note["unreachable"]
            self.seen["revocations that a broker did not confirm"] += bool(named)
            self.seen["revocations that a failing disk held up"] += bool(named - set(note["unreachable"]))
        for at, note in self.history.notes["revoked_credential_offered"]:
            self.require("welcomed" not in note["answers"].values(), "revoked", at, note)
            self.seen["revoked credentials refused by a broker"] += list(note["answers"].values()).count("refused")

    def check_that_faults_were_real(self):
        for at, note in self.history.notes["power_cut"]:
            self.require(not note["kept_unflushed"], "the fault was real", at, note)
            self.seen["disks that lost unflushed writes"] += 1
        for at, note in self.history.notes["round_trip"]:
            self.require(note["measured_ms"] >= note["wanted_ms"], "the fault was real", at, note)
            self.seen["round trips of a second"] += note["wanted_ms"] >= 1000

    def check_attacks(self):
        for at, note in self.history.notes["attack"]:
            self.require(set(note["shed"]) <= {note["tenant"]}, "only the heaviest tenant is shed", at, note)
            self.require(note["peak_bytes"] <= MEMORY_SLACK * note["memory_limit"], "memory", at, note)
            self.require(not note["counts"].get("trespasses allowed"), "rights", at, note)
            self.seen["attacks that took hold"] += 1
            self.seen["trespasses refused"] += note["counts"].get("trespasses refused", 0)
            self.seen["times that the hostile tenant was shed"] += note["tenant"] in note["shed"]

    def check_status(self):
        notes = self.history.notes
        failures, waits, refused = list(faults(self.history)), list(long_waits(self.history)), list(refusals(self.history))
        blows = sorted([at for at, note in notes["signal"] if note["signal"] != "SIGCONT"]
                       + [at for kind in ("cut", "disk_slowed") for at, _ in notes[kind]]) + [math.inf]
        for ended, status in notes["status"]:
            began, is_healthy, said = status["began"], status["exit"] == 0, " ".join(status["problems"])
            asked = f"asked at {began:.1f} s, it exited {status['exit']} at {ended:.1f} s:"
            self.seen[f"status exited {status['exit']}"] += 1
            self.require((status["exit"], bool(said)) in ((0, False), (1, True)), "status has a cause", asked, status["warnings"])
            failed = [node for node, start, end in failures if start < began and ended < end]
            self.require(not (is_healthy and failed), "status while unsafe", asked, failed, "had failed")
            if not is_healthy and (culprit := sole_failure(self.history, failures, began, ended)):
                self.seen["status asked during a single failure"] += 1
                self.require(self.names(culprit, said), "status names the cause", asked, culprit, said)

            # A request that the next fault may have caught says nothing against this answer.
            next_blow = blows[bisect.bisect_left(blows, began)]
            stalled = [process.actor for process, sent, answered in waits
                       if sent < began and ended + RESUMING < min(answered, next_blow)]
            stalled += [process.actor for process, first, last in refused if first + 1 < began and ended + 1 < last]
            self.seen["status asked during a stall"] += bool(stalled)
            self.require(not (is_healthy and stalled), "status during a stall", asked, sorted(set(stalled)), "waited")
            together = [log for log, (first, second) in status["machines"].items() if first == second]
            self.require(not (is_healthy and together), "copies apart", asked, together)

    def names(self, node, said):
        host = self.history.notes["hosts"][0].message[node]
        return re.search(rf"\b({node}|{re.escape(host)})\b", said)


# ---- Forgeries. Each alters a copy of the run's notes, and returns False if the run gave it nothing to work on. ----

def statuses(history, is_wanted):
    return [status for _, status in history.notes["status"] if is_wanted(status)]


def single_failures(history):
    failures = list(faults(history))
    return [status for ended, status in history.notes["status"]
            if status["exit"] and sole_failure(history, failures, status["began"], ended)]


def alter(notes, **fields):
    for note in notes:
        note.update(fields)
    return bool(notes)


def call_a_failure_healthy(history):
    return alter(single_failures(history)[:1], exit=0, problems=[])


def blame_something_else(history):
    return alter(single_failures(history)[:1], problems=["something is wrong"])


def fail_without_a_cause(history):
    return alter(statuses(history, lambda status: status["exit"])[:1], problems=[])


def call_a_stall_healthy(history):
    return HalfJudge(history).judge().seen["status asked during a stall"] > 0 \
        and alter(statuses(history, lambda status: status["exit"]), exit=0, problems=[])


def keep_both_copies_on_a_host(history):
    return alter(statuses(history, lambda status: not status["exit"])[:1], machines={"stream-0": ["rack", "rack"]})


def cling_to_a_failing_disk(history):
    return alter([note for _, note in history.notes["logs_left_a_disk"]], seconds=MOVING + 1)


def let_etcd_members_differ(history):
    history.notes["etcd_members_compared"].append(Line(0, {"contents": ["7:a", "7:a", "7:b"]}))
    return True


def let_a_revoked_tenant_in(history):
    history.notes["revoked"].append(Line(0, {"tenant": "zenith"}))
    return True


def give_way_on_an_empty_disk(history):
    return alter([note for _, note in history.notes["room_ran_out"]], fullest=0.1)


def give_way_without_warning(history):
    return bool(history.notes["room_ran_out"]) and alter(statuses(history, bool), warnings=[])


def miss_a_numeric_header(history):
    notes = [note for _, note in history.notes["headers"] if note["selector"] == "code <> 'AAB'"][:1]
    return any(alter([note], taken=[turn for turn in note["taken"] if note["texts"][turn] != "7203"]) for note in notes)


def take_another_spelling(history):
    notes = [note for _, note in history.notes["headers"] if note["selector"] == "code = '1.10'"][:1]
    return any(alter([note], taken=sorted(note["taken"] + [note["texts"].index("1.1")])) for note in notes)


def first(history, what, is_wanted=bool):
    return [note for _, note in history.notes[what] if is_wanted(note)][:1]


def blame_a_healthy_broker_for_a_revocation(history):
    return alter(first(history, "revocation"), exit=1, unconfirmed=["a healthy broker"])


def fail_a_revocation_and_name_nobody(history):
    return alter(first(history, "revocation"), exit=1, unconfirmed=[])


def confirm_for_a_dead_broker(history):
    return alter(first(history, "revocation", lambda note: note["unreachable"]), exit=0, unconfirmed=[])


def leave_a_revoked_connection_open(history):
    return alter(first(history, "revocation"), was_cut=False)


def welcome_a_revoked_credential(history):
    return alter(first(history, "revoked_credential_offered"), answers={"a1": "refused", "a2": "welcomed"})


def keep_unflushed_writes(history):
    return alter(first(history, "power_cut"), kept_unflushed=True)


def shorten_the_path(history):
    return alter(first(history, "round_trip"), measured_ms=1)


def shed_an_honest_tenant(history):
    sound = first(history, "attack", lambda note: set(note["shed"]) <= {note["tenant"]})
    return any(alter([note], shed=[note["tenant"], "acme"]) for note in sound)


def outgrow_the_memory_limit(history):
    return any(alter([note], peak_bytes=MEMORY_SLACK * note["memory_limit"] + 1) for note in first(history, "attack"))


def allow_a_trespass(history):
    return alter(first(history, "attack"), counts={"trespasses allowed": 1})


FORGERIES = {call_a_failure_healthy: "status while unsafe", blame_something_else: "status names the cause",
             fail_without_a_cause: "status has a cause", call_a_stall_healthy: "status during a stall",
             keep_both_copies_on_a_host: "copies apart", cling_to_a_failing_disk: "failing disk",
             let_a_revoked_tenant_in: "revoked", give_way_on_an_empty_disk: "room", give_way_without_warning: "warning",
             let_etcd_members_differ: "one etcd", miss_a_numeric_header: "headers", take_another_spelling: "headers",
             blame_a_healthy_broker_for_a_revocation: "revoke names the broker",
             fail_a_revocation_and_name_nobody: "revoke names the broker", confirm_for_a_dead_broker: "revoke names the broker",
             leave_a_revoked_connection_open: "revoking cuts connections", welcome_a_revoked_credential: "revoked",
             keep_unflushed_writes: "the fault was real", shorten_the_path: "the fault was real",
             shed_an_honest_tenant: "only the heaviest tenant is shed", outgrow_the_memory_limit: "memory",
             allow_a_trespass: "rights"}


def try_forgeries(history, verdict):
    """Returns the names of those that were caught, and of those that were not."""
    caught, missed = [], []
    for forge, promise in FORGERIES.items():
        forged = copy.copy(history)
        forged.notes = copy.deepcopy(history.notes)
        if forge(forged):
            is_caught = len(HalfJudge(forged).judge().broken[promise]) > len(verdict.broken.get(promise, []))
            (caught if is_caught else missed).append(forge.__name__)
    return caught, missed
