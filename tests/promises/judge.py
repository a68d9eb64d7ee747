"""Judges a record. It sees only what clients sent and got, what commands said, and when faults were made."""
import bisect
import collections
import json
import math

from expiring_judge import ExpiringJudge
from keyed_judge import KeyedJudge
from overload import judge_waves
from selector import accepts, number_of, view
from sequenced_judge import SequencedJudge
from tenant_turnover import judge_turnover

NEVER = math.inf
# Each rule, and the promises of PROMISES.md that a breach of it breaks.
RULES = {
    "missing": "B1 B2 B7 B8 B9 B13 B14 B15 D2 D7 D13 D20 D21 D22 D24 D35 D41 D48 D49 E1 E2 E3 E10 E13 E14",
    "late": "B9 B13 D7",
    "hole": "B2 B9 B13 B15 D15 D48",
    "repeat": "B3 B13 D10",
    "repeat_after_close": "B3 D12",
    "gave_up_closing": "D12",
    "order": "B4 B13 D9 D48",
    "overtaken": "B4 B13 D37",
    "fenced_by_the_dead": "B13 D16 D60",
    "lost_with_auto": "B2 B13",
    "exact": "B5 B6 B13 D8 E10",
    "state": "B8 B13 B14 B15 D8 D13 D24",
    "genuine": "B13 D11 D51 E10",
    "refused_but_delivered": "B13 D3",
    "answer": "B7 B13 D1 D38",
    "ids": "B3 B13 B14 D4 D24",
    "fencing": "D5 D14",
    "needless_end": "B7 B8 B13 B15 D16 D48 D60",
    "end_forgotten": "D15",
    "entitlement": "D31 D32 D48",
    "revocation": "B15 D24 D30 D60",
    "pseudonym": "D33",
    "status": "D27",
    "one_failure": "B2 D19 D26 D56 E1 E2 E9",
    "link": "D23",
    "client_link": "D23 D42",
    "without_etcd": "D25",
    "drain": "D28",
    "late_order": "B13 D28 D60",
    "host_failure": "D45",
    "quarantine": "D34",
    "recovery": "B7 B13 D20 D21 D24 D56 E3",
    "crash": "B13 D29",
    "bench": "B2 B3 B4 B5 B6 B9 D43",
    "boundaries": "B2 B3 B4 B5 B6 B9 D7 D8 D62",
    "stomp": "D36 D37",
    "python": "D40",
    "site_failure": "D49",
    "snapshot": "B13 D50",
    "keyed_event": "B2 B3 B4 B5 B13 D50 D53",
    "leave": "B13 D51",
    "conflation": "B13 D52",
    "replay": "D53",
    "time": "D54",
    "sequence": "B2 B3 B4 B13 D55 E11",
    "standby": "D56",
    "site_down": "D57",
    "gap": "D15 D59 E3",
    "java": "D66",
    "upgrade": "B15 E4",
    "listing": "D13 E5",
    "caught_up": "E5",
    "resumed": "D59",
    "open_mode": "D59",
    "deleted_tenant": "D30 D64",
    "expiry": "B13 D50 D51 E12 E15",
    "starved": "E13",
    "overload": "B2 B3 B4 B5 B7 E14",
}


class Process:
    def __init__(self, number, time, data):
        self.__dict__.update(data)
        self.number, self.began, self.ended, self.code = number, time, NEVER, None
        self.sent, self.got, self.signals, self.opened, self.fatal, self.is_finished = [], [], [], NEVER, None, False
        self.is_stomp = self.client.startswith("stomp")

    def __str__(self):
        return f"{self.tenant}/{self.name} ({self.client}, process {self.number})"

    def answers(self):
        return [(time, line) for time, line in self.got if line["type"] in ("ack", "error")]


class Event:
    __slots__ = "u", "attributes", "view", "sent", "acked", "refused", "id", "process", "source", "rank", "compared"


class Judge:
    began_released = False  # Whether the last release made the session that is being judged.

    def __init__(self, path, until=NEVER):
        self.processes, self.notes = {}, collections.defaultdict(list)
        parse, shared = json.JSONDecoder().raw_decode, {}
        with open(path, errors="replace") as file:
            for line in file:
                head, _, tail = line.partition('"attributes":')  # It comes last, and is read once for all who got that event.
                try:
                    time, number, kind, data = parse(head + '"attributes":0}]' if tail else line)[0]
                    if tail and number and self.processes[number].role == "screen":
                        data = parse(line)[0][3]
                    elif tail:
                        data["attributes"] = shared.get(tail) or shared.setdefault(tail, parse(tail.lstrip())[0])
                except ValueError:
                    continue  # The last line of a run that was interrupted.
                if time > until:
                    break
                if not number:
                    self.notes[kind].append(data | {"time": time})
                elif kind == "start":
                    self.processes[number] = Process(number, time, data)
                elif kind in ("got", "sent"):
                    getattr(self.processes[number], kind).append((time, data))
                elif kind == "signal":
                    self.processes[number].signals.append((time, data["signal"]))
                elif kind == "exit":
                    self.processes[number].ended, self.processes[number].code = time, data["code"]
                elif kind == "finished":
                    self.processes[number].is_finished = data["ok"]
                    data["ok"] or self.notes["stuck"].append({"time": time, "what": f"{self.processes[number]} got no last answer"})

    def broke(self, rule, time, text, process=None):
        self.counts[f"breaches of {rule}"] += 1
        if process and any(its == rule and said.startswith(str(process)) for its, _, said in self.breaches[-6:]):
            return
        self.breaches.append((rule, time, f"{process}: {text}" if process else text))
        if process and rule in ("missing", "late", "hole", "repeat", "repeat_after_close", "order", "exact", "state", "genuine"):
            if process.client != "cli":
                self.breaches.append(("stomp" if process.is_stomp else "java" if process.client == "java" else "python", time, self.breaches[-1][2]))
            if self.began_released:
                self.breaches.append(("upgrade", time, self.breaches[-1][2]))

    def admit(self, limit, time, text):
        """What the documents admit and the requirements do not forbid outright. It is counted, and fails nothing."""
        self.admitted.append((limit, time, text))

    def run(self, only_lives=None):
        self.breaches, self.admitted, self.counts = [], [], collections.Counter()
        self.lives, self.names = collections.defaultdict(list), collections.defaultdict(list)
        for process in self.processes.values():
            process.opened = next((time for time, line in process.got if line["type"] in ("ack", "event") or line.get("state") == "connected"), NEVER)
            process.fatal = next(((time, line) for time, line in reversed(process.got[-1:]) if line["type"] == "fatal"), None)
            self.names[process.role, process.tenant, process.name, process.client == "stomp-plain" and process.life].append(process)
            process.role == "sub" and self.lives[process.life].append(process)
        self.revoked = {order["revokes"]: order["time"] for order in self.notes["order"] if "revokes" in order and order["code"] == 0}
        self.widenings = collections.defaultdict(list)
        for order in self.notes["order"]:
            "widens" in order and self.widenings[order["widens"]].append(order)
            self.counts["widenings"] += "widens" in order and order["code"] == 0
        self.judge_publishers(), self.judge_ends(), self.judge_cluster(), KeyedJudge(self).run(only_lives), SequencedJudge(self).run()
        judge_turnover(self), ExpiringJudge(self).run(), judge_waves(self)
        ids = {}
        for breaches, admitted, counts, seen_ids in (Life(self, life).run() for life in list(self.lives) if not only_lives or life in only_lives):
            self.breaches += breaches
            self.admitted += admitted
            self.counts += counts
            for u, id in seen_ids.items():
                if ids.setdefault(u, id) != id:
                    self.broke("ids", self.events[u].sent, f"event u={u} came as {id} and as {ids[u]}")
        self.judge_ids(ids)
        self.breaches.sort(key=lambda breach: breach[1])
        return self

    def entitlements(self, tenant, since, until):
        """Those that may have been in force at some time between the two."""
        orders = [order for order in self.notes["order"] if order.get("tenant") == tenant]
        done = max((order["began"] for order in orders if order["code"] == 0 and order["time"] < since), default=0)
        return {order["entitlement"] for order in orders if done <= order["began"] <= until}

    def may_be_entitled(self, base, event):
        """A widening does not reach what was acknowledged before it began."""
        begun = [order["entitlement"] for order in self.widenings[base] if order["began"] <= event.acked]
        return accepts(begun[-1] if begun else base)(*event.view)

    def is_disk_full(self, since, until):
        fills = [fault["time"] for fault in self.notes["fault"] if fault["what"] == "fill"]
        rooms = [fault["time"] for fault in self.notes["fault"] if fault["what"] == "room"]
        return any(fill <= until and since <= min((room for room in rooms if room > fill), default=NEVER) + 30 for fill in fills)

    def judge_publishers(self):
        self.events, self.of_source = {}, collections.defaultdict(list)
        for (role, tenant, name, _), processes in self.names.items():
            for process in processes if role == "pub" else []:
                answers, entitlement = process.answers(), accepts(self.entitlements(tenant, process.began, process.began).pop())
                replaced = min((later.opened for later in processes if later.number > process.number), default=NEVER)
                if len(answers) > len(process.sent):
                    self.broke("answer", answers[-1][0], "more answers than events", process)
                for index, (time, attributes) in enumerate(process.sent):
                    event = self.events[int(attributes["u"])] = Event()
                    event.u, event.attributes, event.view, event.sent = int(attributes["u"]), attributes, view(attributes, process.is_stomp), time
                    event.acked, event.refused, event.id, event.process, event.source = NEVER, None, None, process, (tenant, name)
                    event.rank, event.compared = len(self.of_source[tenant, name]), None
                    self.of_source[tenant, name].append(event)
                    faults = {code for code, is_so in (("invalid_event", "" in attributes), ("forbidden", not entitlement(*event.view)), (
                        "outside_advertisement", process.advertisement and not accepts(process.advertisement)(*event.view))) if is_so}
                    if time > replaced > process.opened:
                        event.refused = "fenced"
                    elif time > self.revoked.get(process.credential, NEVER):
                        event.refused = "revoked"
                    elif faults:
                        event.refused = min(faults)
                    if index >= len(answers):
                        continue
                    answered, answer = answers[index]
                    if answer.get("receipt", index) != index:
                        self.broke("stomp", answered, f"receipt {answer['receipt']} came in place of {index}", process)
                    if answer["type"] == "ack":
                        if event.refused:
                            self.broke({"fenced": "fencing", "revoked": "revocation", "forbidden": "entitlement"}.get(event.refused, "answer"),
                                       answered, f"u={event.u} was acknowledged, though {event.refused}", process)
                        event.acked, event.id, event.refused = answered, answer.get("id"), None
                        self.counts["acknowledged events"] += 1
                    else:
                        if answer["code"] not in faults and not (answer["code"] == "disk_full" and self.is_disk_full(time, answered)):
                            self.broke("answer", answered, f"u={event.u} was refused with {answer['code']} for no reason", process)
                        event.refused = answer["code"]
                        self.counts["refused events"] += 1
        self.acked = sorted((event for event in self.events.values() if event.acked < NEVER), key=lambda event: event.sent)
        self.acked_times = [event.sent for event in self.acked]

    def judge_ids(self, delivered):
        owners = {}
        for (tenant, name), events in self.of_source.items():
            last = None
            for event in events:
                if event.id and delivered.get(event.u, event.id) != event.id:
                    self.broke("ids", event.sent, f"u={event.u} was acknowledged as {event.id} and delivered as {delivered[event.u]}")
                if id := event.id or delivered.get(event.u):
                    prefix, number = id.rsplit(":", 1)
                    if owners.setdefault(prefix, (tenant, name)) != (tenant, name) or last and (prefix != last[0] or int(number) <= last[1]):
                        self.broke("overtaken" if event.process.is_stomp and last and last[2] is not event.process and int(number) != last[1] else "ids",
                                   event.sent, f"u={event.u} has the ID {id}, after {last and last[:2]}", event.process)
                    if (tenant == "feeds") == prefix.startswith("~") and not event.process.is_stomp:
                        self.broke("pseudonym", event.sent, f"its ID is {id}", event.process)
                    last = prefix, int(number), event.process

    def judge_ends(self):
        orders = self.notes["order"]
        for processes in self.names.values():
            for process in processes:
                signals = {name for _, name in process.signals}
                if process.ended < NEVER and not (process.fatal and process.code == 1 or process.code == -9 and "SIGKILL" in signals
                                                  or (process.code >= 0 or process.code == -15) and "SIGTERM" in signals or process.fatal and signals):
                    self.broke("crash", process.ended, f"exited with {process.code}", process)
                if not process.fatal:
                    continue
                time, line = process.fatal
                code, first = line["code"], self.lives[process.life][0] if process.role == "sub" else process
                self.counts[f"ended with {code}"] += 1
                if code == "fenced" and process.role == "sender":
                    continue  # The rule `standby` judges that.
                if code == "fenced" and any(order.get("deletes_publisher") == [process.tenant, process.name]
                                            and process.began < order["began"] < time for order in orders):
                    continue
                if code == "fenced" and not any(process.number < other.number and other.began < time for other in processes):
                    if any(other.number < process.number and other.ended > time - 150 for other in processes):
                        self.broke("fenced_by_the_dead", time, "fenced, though no other process of that name was alive", process)
                    else:
                        self.broke("needless_end", time, "fenced, though no other process had lately used the name", process)
                elif not (code in ("fenced", "connection_lost")
                          or code in ("unavailable", "closed") and "SIGTERM" in signals
                          or code == "unavailable" and process.is_stomp and not line["was_connected"]
                          or code == "disk_full" and process.is_stomp and self.is_disk_full(process.began, time)
                          or code == "session_deleted" and any(order.get("deletes") == process.life and order["began"] < time for order in orders)
                          or code == "unauthenticated" and any(order.get("revokes") == process.credential and order["began"] < time for order in orders)
                          or code == "entitlement_changed" and len(self.entitlements(process.tenant, first.began, time)) > 1
                          or code == "data_lost" and process.role == "screen"  # The rule `replay` judges that.
                          or code == "session_expired" and process.tenant == "hurried" and self.may_have_lagged(process, time)
                          or any(allow["code"] == code and allow["time"] < time and allow.get("life", process.life) == process.life
                                 for allow in self.notes["allow"])):
                    self.broke("needless_end", time, f"ended with {code}: {line['message'][:200]}", process)

    def may_have_lagged(self, process, time):
        """Whether its clients were ever disturbed, or the network may have cut them off."""
        return any(other.signals for other in self.lives[process.life]) or process is not self.lives[process.life][0] \
            or any(fault["what"] in ("cut", "spoil") and time - 30 < fault["time"] < time for fault in self.notes["fault"])

    def is_retired(self, node, down_since, status):
        """Whether an order to retire it may have been in force while that status ran. A mere drain is no excuse, and
        nor is an order that failed more than a minute before the broker went down. The status itself must call it retired."""
        if node in status.get("brokers", []) and node not in status.get("retired", []):
            return False
        if any(node in order.get("retires", []) and order["began"] < status["time"] for order in self.notes["order"]):
            return True
        orders = [order for order in self.notes["order"]
                  if order["words"][:2] == ["drain", node] and (order["code"] == 0 or order["time"] > down_since - 60)]
        undos = [order for order in orders if "--undo" in order["words"] and order["code"] == 0 and order["time"] < status["began"]]
        return any("--retire" in order["words"] and order["began"] < status["time"] and all(undo["began"] < order["time"] for undo in undos)
                   for order in orders)

    def has_not_joined(self, node, status):
        """A broker that was added to the plan and struck before it enrolled holds nothing, and the cluster has never heard of it."""
        faults = [fault for fault in self.notes["fault"] if fault.get("node") == node and "is_new" in fault and fault["time"] < status["began"]]
        return bool(faults) and all(fault["is_new"] for fault in faults) \
            and not any(node in other.get("brokers", []) for other in self.notes["status"] if other["time"] <= status["time"])

    def judge_cluster(self):
        for note in self.notes["stuck"]:
            self.broke("recovery", note["time"], note["what"][:700])
        for note in self.notes["node_exit"]:
            if "disk_failed" in note["log"] and self.is_disk_full(note["time"], note["time"]):
                self.admit("a broker exited on a disk with no room at all", note["time"], note["node"])
            elif not note["expected"]:
                self.broke("crash", note["time"], f"{note['node']} exited with {note['code']}: ...{note['log'][-300:]!r}")
        for note in self.notes["standing"]:
            if note["found"] != note["ordered"]:
                self.broke("late_order", note["time"], f"{note['node']} is {note['found']}, though the last order that exited 0 made it {note['ordered']}")
        for note in self.notes["move"]:
            self.counts[f"faults {'during' if note['is_under_way'] else 'just after'} a move of {note['what']}"] += 1
        for note in self.notes["brought_down"]:
            self.counts["brokers crashed by a filter"] += len(note["names"])
            len(note["names"]) > 1 and self.broke("quarantine", note["time"], f"one filter brought down {note['names']}")
        for note in self.notes["expect"]:
            waiting = []
            for number, sent in note["sent"].items():
                process, deadline = self.processes[int(number)], note["began"] + note["limit"]
                last_signal = [name for time, name in process.signals if time < note["began"]][-1:]
                if process.ended > deadline and last_signal in ([], ["SIGCONT"]) and not any(note["began"] <= time <= deadline for time, _ in process.signals):
                    self.counts["waits checked"] += 1
                    sum(time <= deadline for time, _ in process.answers()) < sent and waiting.append(str(process))
            if waiting:
                self.broke(note["rule"], note["began"], f"{note['why']}: {len(waiting)} clients had no answer for {note['limit']} s, such as {waiting[:3]}")
        for note in self.notes["isolated"]:
            for event in self.acked[bisect.bisect_right(self.acked_times, note["began"]):]:
                if event.acked < note["time"] and event.process.host.startswith(note["network"]):
                    self.broke("site_failure", event.acked, f"u={event.u} was acknowledged in a site that was cut off", event.process)
        out, outages = {}, []
        for fault in self.notes["fault"]:
            if fault["what"] in ("kill", "stop", "pause"):
                out.setdefault(fault["node"], fault["time"])
            elif fault["what"] in ("start", "resume") and fault["node"] in out:
                outages.append((fault["node"], out.pop(fault["node"]), fault["time"]))
        outages += [(node, since, NEVER) for node, since in out.items()]
        for note in self.notes["status"]:
            self.counts["answers of status"] += 1
            for node, since, until in outages if note["code"] == 0 else []:
                if since < note["began"] and note["time"] < until and not self.is_retired(node, since, note) and not self.has_not_joined(node, note):
                    self.broke("status", note["time"], f"status exited 0 while {node} had been down since {since}")
            note["code"] not in (0, 1) and self.broke("crash", note["time"], f"weir status exited with {note['code']}")
        for order in self.notes["order"]:
            order["code"] not in (0, 1, 2) and self.broke("crash", order["time"], f"weir {order['words']} exited with {order['code']}")
        for note in self.notes["intruder"]:
            self.counts["revoked credentials offered"] += 1
            if '"ack"' in note["said"]:
                self.broke("revocation", note["time"], f"{note['at']} took an event from the revoked credential {note['credential']}")
        for rule in "bench", "boundaries":
            for note in self.notes[rule]:
                report = note["report"]
                self.counts[f"deliveries checked by {rule}"] += report.get("deliveries", 0)
                if any(report.get("wrong", {"no report": 1}).values()):
                    self.broke(rule, note["time"], f"it exited {note['code']}: {report.get('wrong')} {str(report.get('examples'))[:1200]}")
        self.counts["faults"] = sum(fault["what"] not in ("start", "resume", "mend", "room", "release", "old_machine_is_off") for fault in self.notes["fault"])
        self.counts["faults of clients"] = sum(name != "SIGCONT" for process in self.processes.values() for _, name in process.signals)


class World:
    """One way in which things may have gone for a session whose earlier processes died with changes unanswered."""

    def __init__(self, filters, entitlement, sure=frozenset(), maybe=frozenset()):
        self.filters, self.entitlement, self.sure, self.maybe = filters, entitlement, sure, maybe  # The last two are sets of such changes.
        self.tests = [(id, accepts(text)) for id, text in sorted(filters.items())]

    def refusals(self, change):
        is_live, op = change["id"] in self.filters, change["op"]
        return {code for code, is_so in (("invalid_filter", op != "unsubscribe" and not accepts(change["filter"])),
                                         ("duplicate_subscription", op == "subscribe" and is_live),
                                         ("unknown_subscription", op in ("modify", "unsubscribe") and not is_live)) if is_so}

    def after(self, change, key=None):
        filters = self.filters | {change["id"]: change.get("filter")}
        change["op"] == "unsubscribe" and filters.pop(change["id"])
        return World(filters, self.entitlement, *(self.sure | {key}, self.maybe | {key}) if key else (self.sure, self.maybe))

    def matches(self, event, is_entitled):
        numbers, strings, booleans, members = event.view
        found = [id for id, test in self.tests if test(numbers, strings, booleans, members)]
        return found if not found or is_entitled(self.entitlement, event) else []


def merged(worlds):
    alike = {}
    for world in worlds:
        twin = alike.setdefault(key := (tuple(sorted(world.filters.items())), world.entitlement), world)
        if twin is not world:
            alike[key] = World(world.filters, world.entitlement, twin.sure & world.sure, twin.maybe | world.maybe)
    return list(alike.values())


def number_in(id: str) -> int:
    return int(id.rpartition(":")[2])


def is_same(sent, got, is_text, gets_arrays_as_text):
    def same(a, b):
        if isinstance(a, list):
            return b == json.dumps(a, separators=(",", ":"), ensure_ascii=False) if gets_arrays_as_text else repr(a) == repr(b)
        if not is_text or isinstance(a, str) and isinstance(b, str):
            return type(a) is type(b) and repr(a) == repr(b)
        text, value = (a, b) if isinstance(a, str) else (b, a)
        return text == json.dumps(value) or not isinstance(value, bool) and text[-1:].isdigit() and number_of(text) == value
    names = sent.keys() - {"destination"}
    return names == got.keys() - {"destination"} and all(same(sent[name], got[name]) for name in names)


class Life(Judge):
    """One session, from its first process until it is deleted."""

    def __init__(self, judge, life):
        self.judge, self.processes = judge, judge.lives[life]
        self.began_released = self.processes[0].is_released
        self.breaches, self.admitted, self.counts, self.ids = [], [], collections.Counter(), {}
        self.first_seen = {}  # For each event, its place among all the lines that this session's processes printed.
        self.changes = []     # (subscription, filter or None, when it was sent, when it was answered, the answer's place, key if unanswered)
        self.lossy = []       # STOMP connections with ack:auto that broke, each with the newest events that had come by then.
        self.widened = {}     # For each wider entitlement and publisher, the rank of the first event that came and needed it.
        self.caught_up = []   # For each process that was told so, when it began and the place of that line.

    def note_widening(self, base, event):
        if self.judge.widenings[base] and not accepts(base)(*event.view):
            needed = next(order["entitlement"] for order in self.judge.widenings[base] if accepts(order["entitlement"])(*event.view))
            self.widened[needed, event.source] = min(event.rank, self.widened.get((needed, event.source), NEVER))

    def is_surely_entitled(self, base, event):
        """A widening reaches what is published after it has succeeded, and all that follows an event that it has reached."""
        reached = [order["entitlement"] for order in self.judge.widenings[base]
                   if order["code"] == 0 and order["time"] < event.sent or self.widened.get((order["entitlement"], event.source), NEVER) < event.rank]
        return accepts(reached[-1] if reached else base)(*event.view)

    def run(self):
        if self.follow():
            self.find_missing()
        return self.breaches, self.admitted, self.counts, self.ids

    def follow(self):
        judge, first, place = self.judge, self.processes[0], 0
        opened = min(process.opened for process in self.processes)
        worlds = [World({}, text) for text in judge.entitlements(first.tenant, first.began, opened)]
        newest, ending, told_at, overtaken = {}, None, NEVER, set()
        closed = {}  # For each publisher, the last event that a clean close has covered, and the process that closed.
        for index, process in enumerate(self.processes):
            answered, latest, had, count = 0, {}, {}, sum(line["type"] == "event" for _, line in process.got)
            self.counts.update({"deliveries": count, f"deliveries through {process.client}": count})
            inherited, gets_text = worlds, process.is_stomp or process.is_released
            self.check_resumed(index)
            replaced = min((later.opened for later in self.processes[index + 1:]), default=NEVER) if process.opened < NEVER else NEVER
            revoked = judge.revoked.get(process.credential, NEVER)
            outdated = min((order["time"] for order in judge.notes["order"] if order.get("tenant") == first.tenant and order["code"] == 0
                            and order["began"] > opened and order["entitlement"] not in judge.entitlements(first.tenant, first.began, opened)), default=NEVER)
            # A process that was displaced while it was paused may be told only after its successor has opened the session.
            if told_at < process.began and process.opened < NEVER \
                    and not any(order.get("deletes") == process.life and order["began"] < process.opened for order in judge.notes["order"]):
                self.broke("end_forgotten", process.opened, f"was opened after an earlier process was told {ending}", process)
            for time, line in process.got:
                place += 1
                if line["type"] == "event":
                    event = judge.events.get(int(line["attributes"].get("u", 0)))
                    if not event or event.sent > time or (event.compared is not line["attributes"] and not is_same(
                            event.attributes, line["attributes"], process.is_stomp or event.process.is_stomp, gets_text)):
                        self.broke("genuine", time, f"got {str(line)[:300]}, which was sent as {event and str(event.attributes)[:300]}", process)
                        continue
                    event.compared, name = event.compared if gets_text else line["attributes"], (line["id"], event.u)
                    if event.refused:
                        self.broke({"fenced": "fencing", "revoked": "revocation"}.get(event.refused, "refused_but_delivered"), time,
                                   f"got {name}: {event.refused}", process)
                    if event.sent > min(revoked, outdated):
                        self.broke("revocation" if event.sent > revoked else "entitlement", time,
                                   f"got {name}, published after its tenant's change was confirmed", process)
                    if self.ids.setdefault(event.u, line["id"]) != line["id"]:
                        self.broke("ids", time, f"got {name} also as {self.ids[event.u]}", process)
                    before, seen = latest.get(event.source), self.first_seen.get(event.u)
                    if event.process.is_stomp and not seen and event.process is not newest.get(event.source, event).process \
                            and event.rank < newest[event.source].rank and number_in(line["id"]) > number_in(self.ids[newest[event.source].u]):
                        self.counts["STOMP events that came after those of a later connection"] += 1  # Reported once, by its ID.
                        self.first_seen[event.u] = place
                        overtaken.add(event.u)
                        continue
                    if event.u in overtaken:
                        continue
                    if before and event.rank <= before[0].rank:
                        self.broke("repeat" if seen and seen > place - len(process.got) else "order", time, f"got {name} after u={before[0].u}", process)
                    elif seen and event.source in closed and event.rank <= closed[event.source][0]:
                        closer = closed[event.source][1]
                        closing = closer.ended - min(sent for sent, signal in closer.signals if signal == "SIGTERM")
                        self.broke("gave_up_closing" if closer.client == "cli" and closing > 1.99 else "repeat_after_close", time,
                                   f"got {name} again, though process {closer.number} had exited 0, {closing:.2f} s after SIGTERM", process)
                    elif not seen and event.rank < newest.get(event.source, event).rank and not self.lossy:
                        self.broke("order", time, f"got {name} for the first time, though an earlier process had a later one", process)
                    if seen:
                        self.counts["repeats to a later process"] += 1
                    elif self.began_released and any(event.acked < note["time"] < time for note in judge.notes["upgrade"]):
                        self.counts["deliveries of what the last release stored"] += 1
                    self.first_seen.setdefault(event.u, place)
                    had[event.source] = max(event.rank, had.get(event.source, event.rank))
                    if event.rank >= newest.get(event.source, event).rank:
                        newest[event.source] = event
                    fitting = [world for world in worlds if world.matches(event, judge.may_be_entitled) == sorted(line["subscriptions"]) != []]
                    if not fitting:
                        is_entitled = any(judge.may_be_entitled(world.entitlement, event) for world in worlds)
                        due = worlds[0].matches(event, judge.may_be_entitled)
                        self.broke("exact" if is_entitled else "entitlement", time, f"got {name} for {line['subscriptions']}, not {due}; "
                                   f"{ {k: v for k, v in event.attributes.items() if k != '$payload'} } "
                                   f"under {worlds[0].filters} ({len(worlds)} possible)", process)
                    for base in {world.entitlement for world in fitting}:
                        self.note_widening(base, event)
                    worlds = fitting or worlds
                    if fitting and event.view[3]:
                        self.counts["deliveries for a test on an array"] += any(
                            word in fitting[0].filters[id] for id in line["subscriptions"] for word in ("[", "IN tags"))
                    if before and len(worlds) == 1:
                        self.find_hole(process, time, before, event, worlds[0])
                    latest[event.source] = event, worlds[0] if len(worlds) == 1 else None, len(self.changes)
                elif line["type"] == "subscriptions":
                    self.check_listing(process, time, line, inherited)
                elif line["type"] == "caught_up":
                    if any(began == process.began for began, _ in self.caught_up):
                        self.broke("caught_up", time, "was told twice that it had caught up", process)
                    self.caught_up.append((process.began, place))
                    self.counts["processes caught up"] += 1
                elif line["type"] in ("ack", "error"):
                    if answered == len(process.sent):
                        return self.broke("answer", time, "more answers than changes", process)
                    (sent, change), answered = process.sent[answered], answered + 1
                    if line["id"] != change["id"] or line["op"] != change["op"] != "ensure" or line.get("receipt", answered - 1) != answered - 1:
                        return self.broke("answer", time, f"{line} answers {change}", process)
                    self.counts["changes answered"] += 1
                    if line.get("code") == "quota_exceeded" and first.tenant == "tight":
                        continue
                    fitting = [world for world in worlds if (line["code"] in world.refusals(change) if "code" in line else not world.refusals(change))]
                    if not fitting:
                        return self.broke("state", time,
                                          f"{change} was answered {line}, with the subscriptions {sorted(worlds[0].filters)} ({len(worlds)} possible)", process)
                    worlds = fitting
                    if line["type"] == "ack":
                        if sent > min(replaced, revoked, outdated):
                            self.broke("fencing" if sent > replaced else "revocation" if sent > revoked else "entitlement", time,
                                       f"{change} was acknowledged", process)
                        worlds = merged(world.after(change) for world in worlds)
                        self.changes.append((change["id"], change.get("filter"), sent, time, place, None))
            may_have_opened = process.opened < NEVER or not process.fatal or process.is_stomp
            reached = worlds
            for number, (sent, change) in enumerate(process.sent[answered:] if may_have_opened else []):
                if sent < replaced:
                    key = process.number, number
                    reached = merged([world if world.refusals(change) else world.after(change, key) for world in reached] + reached * (first.tenant == "tight"))
                    worlds = merged(worlds + reached)
                    self.changes.append((change["id"], change.get("filter"), sent,
                                         min((later.opened for later in self.processes[index + 1:]), default=NEVER), None, key))
            if len(worlds) > 3000:
                self.counts["sessions not followed to their end"] += 1
                break
            if process.code == 0 and process.signals and process.opened < NEVER and process.client in ("cli", "python", "aio", "java", "stomp-auto"):
                # A close covers all up to the last event that the process had from each publisher. It need not catch up with what a
                # killed process had left unconfirmed, but an acknowledged change proves that it did.
                if any(line["type"] == "ack" for _, line in process.got):
                    had = {source: event.rank for source, event in newest.items()}
                closed |= {source: (rank, process) for source, rank in had.items() if source not in closed or rank >= closed[source][0]}
                self.counts["clean closes"] += 1
            elif process.client == "stomp-auto" and not process.is_finished:
                self.lossy.append((process, dict(newest)))
            if process.fatal and process.fatal[1]["code"] in ("entitlement_changed", "data_lost", "session_expired"):
                ending, told_at = process.fatal[1]["code"], min(told_at, process.fatal[0])
        self.worlds = worlds
        return True

    def check_resumed(self, index):
        process, notes = self.processes[index], self.judge.notes
        for time, line in process.got:
            if "resumed" not in line:
                continue
            may_be_gone = any(order.get("deletes") == process.life and order["began"] < time for order in notes["order"]) \
                or any(allow["code"] == "data_lost" and allow["time"] < time for allow in notes["allow"])
            exists = any(earlier.opened < process.began for earlier in self.processes[:index]) and not may_be_gone
            if (index == 0 if line["resumed"] else exists):
                return self.broke("resumed", time, f"was told resumed={line['resumed']}, after {index} earlier processes", process)

    def check_listing(self, process, time, line, inherited):
        """It is asked for before the process's own changes. After a reconnection it may show some of those too."""
        possible = reached = inherited
        for change in (change for sent, change in process.sent if sent < time):
            reached = merged([world if world.refusals(change) else world.after(change) for world in reached] + reached * (process.tenant == "tight"))
            possible = possible + reached
        listed = {item["id"]: item["filter"] for item in line["subscriptions"]}
        self.counts["listings"] += 1
        if all(world.filters != listed for world in possible):
            self.broke("listing", time, f"lists {listed}, not {inherited[0].filters} ({len(possible)} possible)", process)

    def find_hole(self, process, time, before, event, world):
        """Between two deliveries from one publisher, whatever a subscription accepted throughout must have come too."""
        earlier, old, count = before
        for between in self.judge.of_source[event.source][earlier.rank + 1:event.rank] if old else []:
            if between.acked < NEVER and between.u not in self.first_seen:
                for id in world.matches(between, self.is_surely_entitled):
                    versions = [old.filters.get(id)] + [change[1] for change in self.changes[count:] if change[0] == id]
                    if all(text and accepts(text)(*between.view) for text in versions):
                        return self.broke("hole", time, f"got u={earlier.u} and u={event.u}, but not {between.id} (u={between.u}) between them", process)

    def find_missing(self):
        """An acknowledged event is owed if one subscription accepts it in every version that may have been in force meanwhile."""
        judge, last = self.judge, self.processes[-1]
        sure, maybe = frozenset.intersection(*(world.sure for world in self.worlds)), frozenset.union(*(world.maybe for world in self.worlds))
        entitlements = {world.entitlement for world in self.worlds} - {"TRUE"}
        is_complete = last.is_finished and not self.counts["sessions not followed to their end"]
        faults = collections.defaultdict(list)
        for id in {change[0] for change in self.changes}:
            versions = [(text and accepts(text), sent, answered, place, not key or key in sure)
                        for its, text, sent, answered, place, key in self.changes if its == id and (not key or key in maybe)]
            for index, (test, _, since, _, is_sure) in enumerate(versions):
                if not test or not is_sure:
                    continue
                later = versions[index + 1:]
                until = next((version[2] for version in later if version[4]), NEVER)
                for event in judge.acked[bisect.bisect_right(judge.acked_times, since):bisect.bisect_right(judge.acked_times, until)]:
                    if not test(*event.view) or entitlements and not all(self.is_surely_entitled(base, event) for base in entitlements):
                        continue
                    deadline = NEVER if is_complete else None
                    for next_test, sent, _, place, _ in later:
                        if sent <= event.acked and not (next_test and next_test(*event.view)):
                            break
                        if sent > event.acked and place:
                            deadline = place
                            self.settle(event, id, deadline, faults)
                            break
                    else:
                        deadline and self.settle(event, id, deadline, faults)
        for rule, found in faults.items():
            found.sort(key=lambda item: item[0].sent)
            text = f"{len(found)} owed deliveries, published until {found[-1][0].sent}: " + ", ".join(
                f"{event.id} (u={event.u}) for {id}" for event, id in found[:4])
            if rule == "killed":
                self.admit("a STOMP client with ack:auto was killed before it had read its socket", found[0][0].sent, f"{last}: {len(found)} events")
            else:
                self.broke(rule, found[0][0].sent, text, last)

    def settle(self, event, id, deadline, faults):
        self.counts["owed deliveries checked"] += 1
        if event.u not in self.first_seen:
            broken = [process for process, newest in self.lossy if event.sent < process.ended + 30
                      and event.rank > getattr(newest.get(event.source), "rank", -1)]
            is_killed = any(not process.fatal for process in broken)
            faults["killed" if is_killed else "lost_with_auto" if broken else "missing"].append((event, id))
        elif self.first_seen[event.u] > deadline:
            faults["late"].append((event, id))
        elif any(event.acked < began and place < self.first_seen[event.u] for began, place in self.caught_up):
            faults["caught_up"].append((event, id))
