"""The steps of client_rules.py, through the blocking or the asyncio classes, as its first argument says."""

import asyncio
import atexit
import inspect
import sys
from contextlib import suppress

import weir
import weir.aio
from event_lines import event_of, line_of

kind, step, name, number = {"blocking": weir, "asyncio": weir.aio}[sys.argv[1]], sys.argv[2], sys.argv[3], int(sys.argv[4])


async def done(result):
    return await result if inspect.isawaitable(result) else result


def as_text(value):
    if not isinstance(value, bytes):
        return value
    with suppress(UnicodeDecodeError):
        return value.decode()
    text = weir.Undecodable(value.hex())
    text.raw = value
    return text


def as_bytes(value):
    return getattr(value, "raw", value.encode()) if isinstance(value, str) else value


async def take():
    session = kind.Session(name=name, accept_gap=step == "accept" and weir.GapFilters({7: "n < 0"}))
    events = [await done(session.next_event()) for _ in range(number)]
    session.confirm()
    await done(session.close())
    return events


async def main():
    if step == "raise":
        await done(kind.Publisher(name=name, sequence="n", resume_after=number).close())
    elif step == "resume":
        await done(kind.Session(name=name, mode="resume").flush(print))
    elif step in ("take", "accept"):
        print(*[event["n"] for event in await take()])
    elif step == "send":
        publisher = kind.Publisher()
        for attributes, payload in map(event_of, sys.stdin):
            absent = {"absent": None} if len(payload) % 2 else {}  # That makes the library convert every attribute.
            await done(publisher.publish(dict(map(as_text, attribute) for attribute in attributes) | absent, payload))
        await done(publisher.close())
    elif step == "show":
        for event in await take():
            print(line_of([map(as_bytes, attribute) for attribute in event.attributes.items()], event.payload))
    elif step == "relay":
        publisher = kind.Publisher(name=name)
        for event in await take():
            await done(publisher.publish(event.attributes, event.payload))
        await done(publisher.close())
    elif step == "enrich":
        publisher, session = kind.Publisher(name=name), kind.Session(name=name)
        for _ in range(number):
            await done(publisher.publish({"copy": (await done(session.next_event()))["n"]}, bytes(16_000)))
        await done(session.close())
        await done(publisher.close())
    elif step == "exit":
        session = kind.Session(name=name)
        atexit.register(lambda: asyncio.run(done(session.close())))
        await done(session.next_event())
        sys.exit(0)
    else:
        session = kind.Session(name=name)
        with suppress(TimeoutError):
            await asyncio.wait_for(session.subscriptions(timeout=0.01 if kind is weir else 1000), 0.01)
        sys.stdin.readline()
        session.abandon()
        sys.stdin.readline()


try:
    asyncio.run(main())
except weir.WeirError as failure:
    print(failure.code)
