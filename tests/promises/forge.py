"""Shows that the judge can fail: each forgery alters the record in memory, and must be caught by the rule that it names."""
import copy
import itertools
import json
from collections.abc import Callable, Iterator

from judge import NEVER, Event, Judge, Process
from keyed_judge import KeyedJudge
from selector import accepts


def reconnect_before(judge: Judge, event: Event) -> None:
    """Parts the event's process in two, so that the second begins with that event."""
    whole, old, new = event.process, copy.copy(event.process), copy.copy(event.process)
    count = [attributes for _, attributes in whole.sent].index(event.attributes)
    old.sent, old.got = whole.sent[:count], whole.answers()[:count]
    new.sent, new.got = whole.sent[count:], [(time, line | {"receipt": line["receipt"] - count}) for time, line in whole.answers()[count:]]
    new.number += .5
    judge.processes = dict(sorted((judge.processes | {old.number: old, new.number: new}).items()))


def restart_before(judge: Judge, whole: Process, place: int, first_line: dict) -> Process:
    """Parts a session's process in two, and returns the second. That prints `first_line`, and then goes on from the place."""
    old, new = copy.copy(whole), copy.copy(whole)
    new.number, new.began = whole.number + .5, whole.got[place][0]
    old.got, new.got = whole.got[:place], [(new.began, first_line), *whole.got[place:]]
    count = len(old.answers())
    old.sent, new.sent = whole.sent[:count], [(max(time, new.began), change) for time, change in whole.sent[count:]]
    judge.processes = dict(sorted((judge.processes | {old.number: old, new.number: new}).items()))
    return new


def forgeries(judge):
    """Yields (the forgery, the rule, the session to judge) after making each."""
    def pick(role, is_fit):
        return max((process for process in judge.processes.values() if process.role == role and is_fit(process)), key=lambda one: len(one.got), default=None)

    def places(process, kind):
        found = [at for at, (_, line) in enumerate(process.got) if line["type"] == kind]
        return found[len(found) // 5:]

    def event_at(process, at):
        return judge.events[int(process.got[at][1]["attributes"]["u"])]

    def alter(process, at, **fields):
        process.got[at] = process.got[at][0], process.got[at][1] | fields

    def is_surrounded(place):
        sides = [itertools.takewhile(lambda near: sub.got[near][1]["type"] == "event", side)
                 for side in (range(place - 1, 0, -1), range(place + 1, len(sub.got)))]
        return event_at(sub, place).acked < NEVER and all(any(event_at(sub, near).source == event_at(sub, place).source for near in side) for side in sides)

    def is_owed(place):
        """The record is cut short, so a delivery is known to be due only if its event was sent and acknowledged between two changes
        of one of its subscriptions, and the second was acknowledged too."""
        event = event_at(sub, place)
        for id in sub.got[place][1]["subscriptions"]:
            own = [(sent, answered) for (sent, _), (answered, answer) in changes if answer["type"] == "ack" and answer["id"] == id]
            if any(since < event.sent and event.acked < until for (_, since), (until, _) in zip(own, own[1:])):
                return True
        return False

    def outdated_by(place: int) -> Iterator[int]:
        """The deliveries just before that answer which its change would have altered."""
        answer = sub.got[place][1]
        text = next(change.get("filter", "FALSE") for (_, change), (_, its) in changes if its is answer)
        for before in itertools.takewhile(lambda near: sub.got[near][1]["type"] == "event", range(place - 1, 0, -1)):
            if (answer["id"] in sub.got[before][1]["subscriptions"]) != accepts(text)(*event_at(sub, before).view):
                yield before

    sub = pick("sub", lambda one: one.client == "cli" and one.tenant == "main" and not one.signals and one is judge.lives[one.life][0])
    pub = pick("pub", lambda one: one.client == "cli" and one.advertisement)
    events, acks = places(sub, "event"), places(sub, "ack")
    changes = list(zip(sub.sent, sub.answers()))
    owed = list(itertools.islice(filter(is_owed, events), 20))
    life, at = sub.life, events[0]
    twin = next(other for other in events[1:] if event_at(sub, other).source == event_at(sub, at).source)

    sub.got[:] = [item for place, item in enumerate(sub.got) if place not in owed]
    yield "twenty deliveries are removed", "missing", life
    del sub.got[next(place for place in events if is_surrounded(place))]
    yield "one delivery is removed", "missing hole", life
    sub.got.extend([sub.got.pop(place) for place in reversed(owed)][::-1])
    yield "deliveries come after the next change's answer", "late", life
    sub.got.insert(at + 1, sub.got[at])
    yield "a delivery is repeated", "repeat", life
    sub.got.insert(twin, sub.got.pop(at))
    yield "two deliveries change places", "order", life
    over_stomp = [place for place in events if event_at(sub, place).process.is_stomp][:2]
    if len(over_stomp) == 2:
        reconnect_before(judge, event_at(sub, over_stomp[1]))
        sub.got.insert(over_stomp[1], sub.got.pop(over_stomp[0]))
        yield "events of two STOMP connections change places", "order", life
    alter(sub, at, subscriptions=sub.got[at][1]["subscriptions"] + [77])
    yield "a delivery names a subscription too many", "exact", life
    place, before = next((place, before) for place in acks for before in outdated_by(place))
    sub.got.insert(before, sub.got.pop(place))
    yield "the answer to a change comes too early", "exact", life
    alter(sub, at, attributes=sub.got[at][1]["attributes"] | {"mkt": "X"})
    yield "an attribute is altered", "genuine", life
    for place in [place for place in events if any(isinstance(value, list) for value in sub.got[place][1]["attributes"].values())][:1]:
        alter(sub, place, attributes={name: [*value, 0] if isinstance(value, list) else value for name, value in sub.got[place][1]["attributes"].items()})
        yield "an array gains an element", "genuine", life
    alter(sub, next(place for place in acks if sub.got[place][1]["op"] == "modify"), type="error", code="unknown_subscription")
    yield "a subscription is forgotten", "state", life
    del sub.got[acks[0]]
    yield "a change has no answer", "answer state exact", life
    sub.got.append((sub.got[-1][0], {"type": "fatal", "code": "session_expired", "message": ""}))
    yield "a session is ended for nothing", "needless_end", life
    sub.got.insert(0, (sub.began, {"type": "subscriptions", "subscriptions": [{"id": 77, "filter": "TRUE"}]}))
    yield "a listing has a subscription too many", "listing", life
    sub.got[:0] = [(sub.began, {"type": "caught_up"})] * 2
    yield "a process is told twice that it has caught up", "caught_up", life
    sub.got.insert(0, (sub.began, {"type": "status", "state": "connected", "resumed": True}))
    yield "a new session is called resumed", "resumed", life
    restart_before(judge, sub, owed[0], {"type": "subscriptions", "subscriptions": []})
    yield "a listing lacks the acknowledged subscriptions", "listing", life
    restart_before(judge, sub, owed[0], {"type": "status", "state": "connected", "resumed": False})
    yield "a resumed session is called new", "resumed", life
    later = restart_before(judge, sub, owed[0], {"type": "status", "state": "connected", "resumed": True})
    judge.processes[sub.number].got.append((later.began - 1e-6, {"type": "fatal", "code": "session_expired", "message": ""}))
    yield "a session is opened after an earlier process was told that it had ended", "end_forgotten", life
    restart_before(judge, sub, owed[0], {"type": "caught_up"}).began = event_at(sub, owed[0]).acked + 1e-6
    yield "a process is told too soon that it has caught up", "caught_up", life
    for step, said, rule in (("create", "session_exists", "deleted_tenant"), ("resume_before", "connected", "deleted_tenant"),
                             ("old_credential", "connected", "deleted_tenant"), ("create_again", "connected", "open_mode"),
                             ("holder", "fenced", "open_mode"), ("resume", "no_such_session", "open_mode")):
        judge.notes["turnover"].append({"step": step, "said": said, "time": 1})
        yield f"the step {step} of a tenant's turnover is told {said}", rule, life
    judge.notes["turnover"].append({"step": "create", "said": None, "time": 1})
    yield "a step of a tenant's turnover is never answered", "recovery", life
    judge.notes["allow"].append({"code": "data_lost", "nodes": [], "time": 0})
    judge.notes["turnover"].append({"step": "old_credential", "said": "connected", "time": 1})
    yield "a deleted tenant's credential is accepted after a loss", "deleted_tenant", life
    first, second = places(pub, "ack")[:2]
    alter(pub, second, id=pub.got[first][1]["id"])
    yield "two events have one ID", "ids", life
    alter(pub, first, type="error", code="unavailable")
    yield "an event is refused for nothing", "answer", life
    alter(pub, places(pub, "error")[0], type="ack", id="x:1")
    yield "an event that had to be refused is acknowledged", "answer", life
    event = next(event_at(sub, place) for place in events if event_at(sub, place).acked < NEVER)
    answers = [place for place, (_, line) in enumerate(event.process.got) if line["type"] in ("ack", "error")]
    alter(event.process, answers[[attributes for _, attributes in event.process.sent].index(event.attributes)], type="error", code="disk_full")
    yield "a delivered event was refused", "refused_but_delivered", life
    judge.notes["order"].append({"words": [], "revokes": sub.credential, "code": 0, "began": sub.got[at][0], "time": sub.got[at][0]})
    yield "a revoked credential goes on working", "revocation", life
    judge.notes["order"].append({"words": [], "tenant": "main", "entitlement": "FALSE", "code": 0, "began": sub.got[at][0], "time": sub.got[at][0]})
    yield "a session outlives its entitlement", "entitlement", life
    rival = judge.processes[10**6] = copy.copy(pub)
    rival.number, rival.began, rival.sent, rival.got = 10**6, pub.got[first][0], [], [(pub.got[first][0], {"type": "status", "state": "connected"})]
    yield "a publisher goes on after another opened its name", "fencing", life
    judge.notes["fault"] += [{"what": "kill", "node": "z1", "time": 0}]
    yield "status exits 0 while a broker is dead", "status", life
    judge.notes["fault"] += [{"what": "kill", "node": "a1", "time": 0, "is_new": True}]
    yield "status lists a dead broker whose log says nothing, and exits 0", "status", life
    for orders in [[]], [["--retire"], ["--undo"]]:
        judge.notes["fault"] += [{"what": "kill", "node": "z1", "time": 0}]
        judge.notes["order"] += [{"words": ["drain", "z1", *words], "code": 0, "began": time / 100, "time": (time + .5) / 100}
                                 for time, words in enumerate(orders)]
        yield f"status exits 0 while a broker is dead, after drains with {orders}", "status", life
    judge.notes["fault"] += [{"what": "kill", "node": "z1", "time": 0}]
    judge.notes["order"] += [{"words": ["drain", "z1", "--retire"], "code": 1, "began": -62, "time": -61}]
    yield "status exits 0 while a broker is dead, long after an order to retire it failed", "status", life
    for order in {"words": ["drain", "a1", "--retire"]}, {"words": ["recover"], "retires": ["a1"]}:
        judge.notes["fault"] += [{"what": "kill", "node": "a1", "time": 0}]
        judge.notes["order"] += [order | {"code": 1, "began": 0, "time": 0.01}]
        yield f"status exits 0 while a broker is dead, just after {order['words']} failed to retire it", "status", life
    judge.notes["expect"].append({"rule": "one_failure", "why": "", "began": sub.got[at][0], "limit": 0.001, "sent": {sub.number: len(sub.sent) + 1}})
    yield "a client waits for too long", "one_failure", life
    judge.notes["node_exit"].append({"node": "a1", "code": -6, "expected": False, "log": "", "time": 1})
    yield "a broker crashes", "crash", life
    judge.notes["standing"].append({"node": "a1", "ordered": "active", "found": "draining", "time": 1})
    yield "an old order undoes a newer one", "late_order", life
    judge.notes["isolated"].append({"network": "127.", "began": 0, "time": NEVER})
    yield "a site that is cut off acknowledges events", "site_failure", life
    growing = pick("sub", lambda one: one.tenant == "growing" and not one.signals)
    widening = next(order for order in judge.notes["order"] if "widens" in order)
    judge.notes["order"].append(widening | {"entitlement": "TRUE", "code": 0, "began": 0, "time": 0})
    yield "a wider entitlement has no effect", "missing hole", growing.life
    judge.notes["order"] = [order | {"entitlement": "qty < 0"} if order.get("tenant") == "main" else order for order in judge.notes["order"]]
    judge.notes["order"].append(widening | {"widens": "qty < 0", "entitlement": "TRUE", "began": sub.got[-1][0], "time": sub.got[-1][0]})
    yield "a wider entitlement reaches earlier events", "entitlement", life
    growing.got.append((growing.got[-1][0], {"type": "fatal", "code": "entitlement_changed", "message": ""}))
    yield "a wider entitlement ends a session", "needless_end", growing.life
    if any(process.role == "screen" for process in judge.processes.values()):
        yield from keyed_forgeries(judge)
        yield from ((name, "expiry", life) for name in expiring_forgeries(judge))
    yield from ((name, "overload", life) for name in overload_forgeries(judge, pub))
    yield from ((name, rule, life) for name, rule in sequenced_forgeries(judge))
    judge.notes["order"].append(widening | {"code": -9})
    yield "a widening is killed at its time limit", "crash", life
    if java := pick("sub", lambda one: one.client == "java" and not one.signals):
        java.got[:] = [item for item in java.got if item[1]["type"] != "event"]
        yield "a Java session's deliveries are removed", "java", java.life
    for upgrade in judge.notes["upgrade"]:
        def is_stored(time, line):
            return line["type"] == "event" and judge.events[int(line["attributes"]["u"])].acked < upgrade["time"] < time
        absent = max((one for one in judge.processes.values() if one.role == "sub" and one.tenant == "main" and one.answers()),
                     key=lambda one: sum(is_stored(*item) for item in one.got))
        for process in judge.lives[absent.life]:
            process.got[:] = [item for item in process.got if not is_stored(*item)]
        yield "what the last release stored never comes", "upgrade", absent.life
    for processes in list(judge.lives.values()):
        for old, new in zip(processes, processes[1:]):
            if old.code == 0 and old.client == "cli" and places(old, "event") and places(new, "event"):
                new.got.insert(0, (new.began, old.got[places(old, "event")[-1]][1]))
                yield "an event comes again after a clean close", "repeat_after_close gave_up_closing", old.life
                return


def sequenced_forgeries(judge: Judge) -> Iterator[tuple[str, str]]:
    tapes = next(processes for (role, *_), processes in judge.names.items() if role == "tape")
    first, last = tapes[0], tapes[-1]
    sender = max((process for process in judge.processes.values() if process.role == "sender"), key=lambda one: sum("id" in line for _, line in one.got))
    index, (answered, answer) = next((index, item) for index, item in enumerate(sender.answers()) if "id" in item[1])
    sent, tick = sender.sent[index]
    holder, at = next((tape, at) for tape in tapes for at, (_, line) in enumerate(tape.got) if line.get("attributes") == tick)

    def add(number: float, like: Process, **fields: object) -> None:
        process = copy.copy(like)
        process.__dict__.update({"number": number, "sent": [], "got": [], "signals": []} | fields)
        judge.processes = dict(sorted((judge.processes | {number: process}).items()))

    def remove_ticks(since: float, until: float) -> None:
        for tape in tapes:
            tape.got[:] = [item for item in tape.got if item[1]["type"] != "event" or not since <= item[1]["attributes"]["tick"] <= until]

    def ending(code: str) -> list[tuple[float, dict]]:
        return [(answered, {"type": "fatal", "code": code, "message": ""})]
    remove_ticks(tick["tick"], tick["tick"])
    yield "a tick is left out", "sequence"
    holder.got.insert(at, holder.got[at])
    yield "a tick comes twice", "sequence"
    add(10**6, sender, sent=[(sent, tick)], got=[(answered, answer | {"id": answer["id"] + "0"})])
    yield "two processes publish one tick", "sequence"
    add(10**6, sender, sent=[(0, tick)], got=[(0, {"type": "ack", "duplicate": True})])
    yield "a tick is called a duplicate too soon", "sequence"
    add(10**6, sender, sent=[(sent, tick | {"tick": 10**9})], got=[(answered, {"type": "ack", "duplicate": True})]), add(10**6 + 1, last, is_finished=True)
    yield "a tick that was called a duplicate never comes", "sequence"
    add(10**6, sender, got=ending("fenced"))
    yield "a standby takes the name from a living holder", "standby"
    connected = {"type": "status", "state": "connected", "broker": "a1", "address": "127.1.0.1:7400"}
    add(10**6, sender, name="forged", began=-9, got=[(-8, connected), *ending("fenced")], signals=[(-10, "SIGCONT")])
    judge.notes["fault"] = [{"what": "kill", "node": "z1", "time": answered - .1},  # An upgrade's own faults would be a true excuse.
                            {"what": "cut", "these": ["z2"], "those": ["127.9.0.0/16"], "time": answered - .1}]
    yield "a standby takes the name from a living holder while other brokers fail", "standby"
    remove_ticks(tick["tick"], tick["tick"]), add(first.number - .5, first, got=ending("data_lost"))
    yield "an accepted gap swallows a tick of a stream that lost nothing", "gap"
    judge.notes["allow"].append({"code": "data_lost", "nodes": [], "time": NEVER}), add(10**6, last, got=ending("data_lost"))
    yield "a session whose own log was not lost cannot accept its gap", "gap"
    remove_ticks(0, NEVER)
    judge.notes["site_down"].append({"began": 0, "owed_until": NEVER, "time": 10**9, "feeds": [sender.name], "tapes": [first.name]})
    yield "a site that is down holds up the others' events", "site_down"


def remove_snapshots(judge: Judge, process: Process) -> None:
    """A session is judged only as far as its first breach, and a snapshot could show a missing line before its own rule does."""
    plain = judge.processes[process.number] = copy.copy(process)
    plain.sent = [(time, change | {"snapshot": False}) for time, change in process.sent]
    plain.got = [item for item in process.got if not item[1]["type"].startswith("snapshot")]


def keyed_forgeries(judge):
    def pick(kind, conflates=False):
        """The session's first process with the most such lines before an answer, by which they are due, and the place of the first."""
        firsts = {process.life: process for process in reversed(judge.processes.values()) if process.role == "screen"}
        process = max((one for one in firsts.values() if bool(one.options["conflate"]) == conflates),
                      key=lambda one: list(itertools.dropwhile("ack".__ne__, (line["type"] for _, line in reversed(one.got)))).count(kind))
        return process, next(at for at, (_, line) in enumerate(process.got) if line["type"] == kind)

    for kind, rule, conflates in ("snapshot", "snapshot", False), ("event", "keyed_event", False), ("left", "leave", False), \
            ("event", "conflation", True), ("left", "conflation", True):
        screen, at = pick(kind, conflates)
        screen.got[:] = [item for item in screen.got if item[1]["type"] != kind]
        if kind != "snapshot":
            remove_snapshots(judge, screen)
        # An empty snapshot fits the point before the first event, and then that event is missing.
        yield f"{kind} lines are removed, against {rule}", rule + " keyed_event" * (kind == "snapshot"), screen.life
        screen.got.insert(at, screen.got[at])
        yield f"one {kind} line is repeated, against {rule}", rule, screen.life
    screen, at = pick("left")
    screen.got[at] = screen.got[at][0], screen.got[at][1] | {"key": screen.got[at][1]["key"] | {"level": 1}}
    yield "a leave shows more than the key", "genuine", screen.life
    screen, at = pick("event")
    screen.got[at] = screen.got[at][0], screen.got[at][1] | {"time": "2020-01-01T00:00:00+00:00"}
    yield "an event has a wrong time", "time", screen.life
    screen.got.insert(at, (screen.got[at][0], {"type": "fatal", "code": "data_lost", "message": ""}))
    yield "a session loses its start for nothing", "replay", screen.life
    later = judge.processes[screen.number] = copy.copy(screen)
    later.options, later.began = screen.options | {"from": "2100-01-01T00:00:00+00:00"}, screen.got[at][0] + 1
    yield "a replay has events from before its start", "replay", screen.life
    keys = KeyedJudge(judge)
    keys.run([screen.life])
    withheld = next(id for id, event in keys.events.items() if event.attributes["tier"] >= 7 and not event.replaces)
    prying = judge.processes[screen.number] = copy.copy(screen)
    prying.tenant, prying.options = "tiered", screen.options | {"from": withheld, "filters": ["level >= 0"], "leaves": False}
    prying.got = [(screen.got[at][0], {"type": "ack", "op": "subscribe", "id": 1})]
    yield "a replay begins at an ID that is withheld", "replay", screen.life


def expiring_forgeries(judge: Judge) -> Iterator[str]:
    meters, gauges = ([process for process in judge.processes.values() if process.role == role] for role in ("meter", "gauge"))
    event_ids = {answer.get("id") for meter in meters for _, answer in meter.answers()}

    def is_expiry(line: dict) -> bool:
        return line["type"] == "left" and line["id"] not in event_ids

    def remove(processes: list[Process], is_removed: Callable[[dict], bool]) -> None:
        for process in processes:
            process.got[:] = [item for item in process.got if not is_removed(item[1])]

    def give_time_to_live(text: str) -> None:
        for meter in (meter for meter in meters if "key-ttl" in meter.options):
            changed = judge.processes[meter.number] = copy.copy(meter)
            changed.options = meter.options | {"key-ttl": text}

    def is_of_a_snapshot(line: dict) -> bool:
        return line["type"].startswith("snapshot")
    gauge = max((one for one in gauges if not one.options["conflate"]), key=lambda one: len(one.got))
    at = next(at for at, (_, line) in enumerate(gauge.got) if is_expiry(line))
    remove([gauge], lambda line: is_expiry(line) or is_of_a_snapshot(line))
    yield "one session is told of no expiry"
    remove([one for one in gauges if one.options["conflate"]], is_expiry)
    yield "a conflating session is told of no expiry"
    remove(gauges, is_expiry)
    yield "nobody is told of any expiry"
    gauge.got.insert(at, gauge.got[at])
    yield "an expiry is told twice"
    give_time_to_live("60s")
    yield "keys expire too soon"
    judge.notes["order"].append({"words": [], "deletes_publisher": ["feeds", "meter"], "code": 0, "began": gauge.got[at][0], "time": gauge.got[at][0]})
    yield "a publisher goes on after its name was deleted"
    give_time_to_live("0s")
    judge.notes["status"] += [{"code": 0, "began": NEVER, "time": 0}] * 10
    yield "keys outlast their time in a healthy cluster"


def overload_forgeries(judge: Judge, like: Process) -> Iterator[str]:
    """The calm start of a record has no overload, so this makes one up."""
    def add(number: int, **fields: object) -> None:
        process = judge.processes[number] = copy.copy(like)
        process.__dict__.update({"number": number, "name": "forged", "sent": [], "signals": [], "ended": NEVER, "is_finished": True} | fields)
    for name, drops in ("is lost", [0, 2]), ("comes twice", [0, 1, 1, 2]), ("comes out of order", [0, 2, 1]), ("is cut off at the end", [0, 1]):
        add(10**6, role="wave", sent=[(1, {"drop": n, "wanted": True}) for n in range(3)], got=[(2, {"type": "ack", "id": f"f:{n}"}) for n in range(3)])
        add(10**6 + 1, role="sieve", options={"wave": "forged"}, got=[(3, {"type": "event", "id": f"f:{n}", "attributes": {"drop": n}}) for n in drops])
        yield f"an event of an overload {name}"


def try_all(path):
    """Returns {forgery: whether it was caught}. The calm start of the record is enough."""
    with open(path) as file:
        judge = Judge(path, until=next(json.loads(line)[0] for line in file if ',0,"scenario"' in line)).run()
    processes, got = dict(judge.processes), {process: list(process.got) for process in judge.processes.values()}
    notes, genuine, caught = {kind: list(items) for kind, items in judge.notes.items()}, set(judge.breaches), {}
    for name, rules, life in forgeries(judge):
        caught[name] = any(breach[0] in rules.split() and breach not in genuine for breach in judge.run([life]).breaches)
        judge.processes = dict(processes)
        for process, lines in got.items():
            process.got[:] = lines
        for kind in judge.notes:
            judge.notes[kind] = list(notes.get(kind, []))
        judge.run([life])
    return caught
