"""Shows that the checker can fail: each forgery of the run's own history must break the promise named for it."""

import copy
import itertools

from check import Checker
from history import Line


def places(process, kind):
    return [place for place, line in enumerate(process.got) if line.message["type"] == kind]


def standing_event(process):
    """Returns the index of a late event that subscription 0 was owed."""
    return [place for place in places(process, "event") if 0 in process.got[place].message["subscriptions"]][-50]


def rewrite(process, place, **fields):
    process.got[place] = Line(process.got[place].at, process.got[place].message | fields)


def drop_an_event(publisher, session):
    event_id = session[0].got[standing_event(session[0])].message["id"]
    for process in session:
        process.got = [line for line in process.got if line.message.get("id") != event_id]


def repeat_an_event(publisher, session):
    place = standing_event(session[0])
    session[0].got.insert(place, session[0].got[place])


def swap_two_events(publisher, session):
    got, late = session[0].got, standing_event(session[0])
    source = lambda place: got[place].message["id"].rpartition(":")[0]
    early = max(place for place in places(session[0], "event") if place < late and source(place) == source(late))
    got[early], got[late] = got[late], got[early]


def list_a_wrong_subscription(publisher, session):
    rewrite(session[0], standing_event(session[0]), subscriptions=[0, 9])


def alter_an_event(publisher, session):
    place = standing_event(session[0])
    rewrite(session[0], place, attributes=session[0].got[place].message["attributes"] | {"$payload": "forged"})


def refuse_a_delivered_event(publisher, session):
    for place in places(publisher[0], "ack"):
        rewrite(publisher[0], place, type="error")


def use_an_id_twice(publisher, session):
    first, second = places(publisher[0], "ack")[:2]
    rewrite(publisher[0], second, id=publisher[0].got[first].message["id"])


def acknowledge_changes_early(publisher, session):
    session[0].got.sort(key=lambda line: line.at - (0.5 if line.message["type"] in ("ack", "error") else 0))


def answer_another_change(publisher, session):
    rewrite(session[0], places(session[0], "ack")[0], id=9)


def expire_without_cause(publisher, session):
    session[0].got.append(Line(0, {"type": "fatal", "code": "session_expired"}))


def let_two_processes_share_a_name(publisher, session):
    twin = copy.copy(publisher[0])
    twin.sent, twin.got = twin.sent[:20], twin.answers()[:20]
    publisher.insert(1, twin)


def deliver_beyond_the_entitlement(publisher, session):
    session[0].entitlement = "venue = 'north'"


FORGERIES = {drop_an_event: "no loss", repeat_an_event: "once", swap_two_events: "order", alter_an_event: "genuine",
             list_a_wrong_subscription: "exact", refuse_a_delivered_event: "genuine", use_an_id_twice: "ids",
             acknowledge_changes_early: "exact", answer_another_change: "answers",
             expire_without_cause: "no needless end",
             let_two_processes_share_a_name: "fencing", deliver_beyond_the_entitlement: "tenants"}


def note_a_refused_folder(part, **forged):
    part.notes["refused_folder"] = [Line(0, {"status": 1, "said_why": True, "untouched": True} | forged)]


def note_a_quota(part, share):
    """Notes a quota with no slack, and a rate that is `share` of the least that the first publisher's tenant kept
    within."""
    tenant = next(iter(part.publishers))[0]
    processes = [lineage[0] for (its_tenant, _, _), lineage in part.publishers.items() if its_tenant == tenant]
    began = min(line.at for process in processes for line in process.sent)
    times = sorted(line.at for process in processes for line in process.lines("ack"))
    fastest = max(count / (at - began) for count, at in enumerate(times, 1))
    part.notes["publishing_quota"] = [Line(0, {"tenant": tenant, "per_second": share * fastest, "slack": 0})]


def start_on_a_foreign_folder(part):
    note_a_refused_folder(part, status=0)


def refuse_a_folder_without_a_word(part):
    note_a_refused_folder(part, said_why=False)


def write_to_a_foreign_folder(part):
    note_a_refused_folder(part, untouched=False)


def publish_faster_than_the_quota(part):
    note_a_quota(part, 0.9)


# These checks judge what a scenario has noted, so it is the notes that are forged.
FORGED_NOTES = {start_on_a_foreign_folder: "folders", refuse_a_folder_without_a_word: "folders",
                write_to_a_foreign_folder: "folders", publish_faster_than_the_quota: "quota"}


def opening(history, until):
    """A copy of the history's first seconds, which is quick to judge."""
    def shorten(process):
        process = copy.copy(process)
        process.sent, process.got = (list(itertools.takewhile(lambda line: line.at < until, lines))
                                     for lines in (process.sent, process.got))
        process.ended = float("inf")
        return process

    part = copy.copy(history)
    part.notes = history.notes.copy()
    part.notes["settled"] = []
    part.publishers, part.sessions = ({name: [shorten(lineage[0])] for name, lineage in names.items()
                                       if lineage[0].began < until} for names in (history.publishers, history.sessions))
    return part


def undetected_forgeries(history):
    missed = []
    for forge, promise in {None: None, **FORGERIES, **FORGED_NOTES}.items():
        part = opening(history, history.notes["scenario"][0].at)
        session = next(lineage for (_, name, _), lineage in part.sessions.items() if name.endswith("recorder"))
        # Notes that are just within the rules, which must not be reported.
        note_a_refused_folder(part)
        note_a_quota(part, 1.1)
        if forge in FORGED_NOTES:
            forge(part)
        elif forge:
            forge(next(iter(part.publishers.values())), session)
        broken = Checker(part).judge([session]).broken
        if (promise not in broken) if forge else broken:
            missed.append(forge.__name__ if forge else "the part that is forged was not sound to begin with")
    return missed
