"""The installed Python client against running clusters. python_client_test.py runs this."""

import asyncio
import os
import re
import socket
import ssl  # Loaded beside the client's own OpenSSL, as in many real programs.
import subprocess
import sys
import unittest
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from itertools import cycle
from pathlib import Path
from unittest import mock

import numpy
import weir
import weir.aio
from gap_harness import GapTest
from harness import PATIENCE, WeirTest, wait_until
from secure_harness import SecureTest

PACKAGE = Path(__file__).resolve().parents[3] / "clients" / "python"
# The bodies of frames, for tests that play a broker. It may be silent for half an hour.
WELCOME, OPENED, CLOSE = bytes([32, 1, 97, 0, 255, 255, 127, 0, 2]), bytes([33, 1, 0, 0, 0, 0]), bytes([6, 1, 0])


def framed(body):
    return len(body).to_bytes(4, "little") + body


def numbers(session, count):
    return [session.next_event(timeout=PATIENCE)["n"] for _ in range(count)]


@contextmanager
def signal_at(point, handler):
    """Calls `handler` at that one of the places in the client where Python runs signal handlers."""
    left = point

    def count(frame, what, argument):
        nonlocal left
        if what in ("call", "c_return") and frame.f_globals["__name__"].startswith("weir"):
            left -= 1
            if left == 0:
                handler()

    sys.setprofile(count)
    try:
        yield
    finally:
        sys.setprofile(None)


def interrupt():
    raise KeyboardInterrupt


@contextmanager
def interrupt_at(point):
    """Raises KeyboardInterrupt at that place, and catches it."""
    with suppress(KeyboardInterrupt), signal_at(point, interrupt):
        yield


class OneCluster(WeirTest):
    """These share a cluster, to save starting one each. They keep apart by their attributes."""

    def test_client(self):
        self.up("--brokers", 2, "--set", "keep=1h")
        self.server = self.brokers["a1"]["client"]
        for name in dir(self):
            if name.startswith("check_that_"):
                with self.subTest(name):
                    getattr(self, name)()

    def send(self, topic, values):
        with weir.Publisher(self.server) as publisher:
            for n in values:
                publisher.publish({"topic": topic, "n": n})

    def check_that_every_type_arrives_as_it_was_sent(self):
        attributes = {"kind": "é" * 9, "least": -2**63, "ratio": 2.0, "flag": True, "list": [1, 2.0, "é\n", None, [True], {"k": []}]}
        with weir.Session(self.server) as session, weir.Publisher(self.server, "types") as publisher:
            session.subscribe(7, "flag = TRUE")
            session.subscribe(9, "ratio = 2")
            session.flush(self.fail)
            saved = publisher.wait(publisher.publish(attributes, b"\0\xff"))
            event = session.next_event(timeout=PATIENCE)
            self.assertEqual((event.id, event.payload, sorted(event.subscriptions)), (saved, b"\0\xff", [7, 9]))
            self.assertEqual(repr(event.attributes), repr(attributes))
            self.assertRaises(TimeoutError, session.receive, timeout=0)
            self.assertRaisesRegex(TypeError, r"'x.y\[0\]' is a set", publisher.publish, {"x": {"y": [set()]}})
            ring = []
            ring.append(ring)
            self.assertRaisesRegex(ValueError, "nested too deeply", publisher.publish, {"x": ring})
            publisher.publish({"flag": True, "legs": (Decimal("1.5"), {"at": (1,)})})
            self.assertEqual(session.receive(timeout=60)["legs"], [1.5, {"at": [1]}])
            for inexact in Decimal("123456789012.123456789"), Decimal("NaN"), datetime(2027, 1, 8):
                self.assertRaisesRegex(ValueError, "'x' is", publisher.publish, {"x": inexact})
            at = datetime(1970, 1, 1, 1, 0, 1, 5, timezone(timedelta(hours=1)))
            publisher.publish(attributes | {"none": None, "leg": {"price": Decimal("101.10"), "at": at}})
            self.assertEqual(session.receive(timeout=60).attributes, attributes | {"leg.price": 101.1, "leg.at": 1_000_005_000})
            self.assertRaises(OverflowError, publisher.publish, {"x": 2**63})

    def check_that_epochs_begin_afresh_and_keys_expire(self):
        with weir.Session(self.server) as session:
            session.subscribe(1, "topic = 'days'", leaves=True)
            session.flush(self.fail)
            for day in 7, 8:
                with weir.Publisher(self.server, "days", sequence="n", sequence_epoch=day, key="topic", key_ttl=0.2) as publisher:
                    saved = publisher.wait(publisher.publish({"topic": "days", "n": 1}))
                self.assertEqual(session.next_event(timeout=PATIENCE).id, saved)
                self.assertIsInstance(session.receive(timeout=PATIENCE), weir.Left)

    def check_that_other_kinds_of_number_arrive_unaltered_or_are_refused(self):
        with weir.Session(self.server) as session, weir.Publisher(self.server) as publisher:
            session.subscribe(1, "topic = 'numpy'")
            session.flush(self.fail)
            publisher.publish({"topic": "numpy", "halted": numpy.bool_(True), "size": numpy.int32(1), "big": Decimal(2**53 + 2)})
            self.assertEqual(repr(session.next_event(timeout=PATIENCE).attributes),
                             repr({"topic": "numpy", "halted": True, "size": 1, "big": 2.0**53 + 2}))
            for value in Decimal("1700000000123456800"), numpy.array(True), numpy.timedelta64(1, "s"), numpy.uint64(2**63):
                self.assertRaisesRegex((TypeError, ValueError, OverflowError), "'x'", publisher.publish, {"x": value})

    def check_that_a_cancelled_deletion_hangs_up(self):
        async def scenario(listener):
            deleting = asyncio.create_task(weir.aio.delete_session("127.0.0.1:%d" % listener.getsockname()[1], "s", timeout=3 * PATIENCE))
            with (await asyncio.get_running_loop().sock_accept(listener))[0] as connection:
                connection.sendall(framed(WELCOME))
                deleting.cancel()
                while await asyncio.get_running_loop().sock_recv(connection, 4096):
                    pass

        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setblocking(False)
            asyncio.run(asyncio.wait_for(scenario(listener), PATIENCE))

    def check_that_a_publisher_tells_its_broker_that_it_closes(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            for _ in range(20):
                publisher = weir.Publisher("127.0.0.1:%d" % listener.getsockname()[1])
                with listener.accept()[0] as connection, connection.makefile("rb") as sent:
                    connection.sendall(framed(WELCOME) + framed(OPENED))
                    publisher.wait_for_name(timeout=PATIENCE)
                    publisher.close(timeout=PATIENCE)
                    frames = iter(lambda: sent.read(int.from_bytes(sent.read(4), "little")), b"")
                    self.assertEqual(list(frames)[-1][:3], CLOSE)

    def check_that_marks_which_a_flush_has_passed_are_still_received(self):
        self.owe("marks", [1])
        with weir.Session(self.server, "marks", mark_caught_up=True) as session:
            session.subscribe(2, "FALSE", snapshot=True)
            session.subscribe(3, "FALSE")
            session.flush(lambda event: None, timeout=PATIENCE)
            self.assertCountEqual([session.receive(timeout=PATIENCE) for _ in range(2)], [weir.CaughtUp(), weir.SnapshotEnd("subscribe", 2, None)])

    def check_that_an_earlier_snapshots_end_does_not_pass_for_a_later_ones(self):
        with weir.Session(self.server) as session:
            session.subscribe(1, "FALSE", snapshot=True)
            session.subscribe(2, "FALSE")
            session.flush(self.fail, timeout=PATIENCE)
            session.modify(1, "FALSE", snapshot=True)
            self.assertEqual([type(session.receive(timeout=PATIENCE)) for _ in range(2)], [weir.Answer, weir.SnapshotEnd])
            session.subscribe(3, "FALSE", snapshot=True)
            session.modify(3, "FALSE", snapshot=True)
            session.flush(self.fail, timeout=PATIENCE)
            self.assertEqual(session.receive(timeout=PATIENCE), weir.SnapshotEnd("modify", 3, None))

    def check_that_an_incomplete_snapshot_is_no_refusal(self):
        with weir.Publisher(self.server, "news", key="ticker") as news, weir.Session(self.server) as session:
            news.wait(news.publish({"ticker": "AAB", "story": "word " * 100_000 + "profit warning 0"}))
            session.subscribe(1, " OR ".join(f"story LIKE '%profit_warning%{n}%'" for n in range(8)), snapshot=True)
            self.assertRaises(weir.Incomplete, session.next_event, timeout=PATIENCE)
            self.assertEqual(list(session.subscriptions(timeout=PATIENCE)), [1])

    def check_that_exiting_with_success_saves_what_is_queued(self):
        with mock.patch("weir._blocking.EXIT_TIMEOUT_SECONDS", PATIENCE), self.assertRaises(SystemExit), weir.Publisher(self.server) as publisher:
            receipt = publisher.publish({"topic": "exit"})
            sys.exit(0)
        self.assertTrue(receipt.id)

    def check_that_exiting_gives_up_with_a_warning_if_nobody_answers(self):
        with self.assertLogs("weir") as logs, self.assertRaises(SystemExit), weir.Publisher("127.0.0.1:1") as publisher:
            publisher.publish({"topic": "exit"})
            sys.exit(0)
        self.assertIn("1 of its events may not be saved", logs.output[-1])

    def check_that_a_session_is_created_or_resumed_only_as_asked(self):
        def is_resumed(mode):
            with weir.Session(self.server, "modes", mode=mode) as session:
                session.ensure(1, "topic = 'modes'")
                session.flush(self.fail)
                return session.resumed

        self.assertRaisesRegex(weir.Ended, "^no_such_session", is_resumed, "resume")
        self.assertIs(is_resumed("create"), False)
        self.assertRaisesRegex(weir.Ended, "^session_exists", is_resumed, "create")
        self.assertIs(is_resumed("resume"), True)
        self.assertRaises(ValueError, is_resumed, "new")

    def check_that_a_standby_takes_over_with_no_gap_and_no_repeat(self):
        async def last_of_a_later_process():
            async with weir.aio.Publisher(self.server, "exchange", sequence="n", standby=True) as later:
                return await later.wait_for_name()

        with weir.Session(self.server) as session:
            session.subscribe(1, "topic = 'ticks'")
            session.flush(self.fail)
            live = weir.Publisher(self.server, "exchange", sequence="n")
            self.assertIsNone(live.wait_for_name(timeout=PATIENCE))
            with weir.Publisher(self.server, "exchange", sequence="n", standby=True) as standby:
                receipts = [standby.publish({"topic": "ticks", "n": n}) for n in (1, 2, 3)]
                for n in 1, 2:
                    live.wait(live.publish({"topic": "ticks", "n": n}))
                self.assertEqual((standby.wait(receipts[1], timeout=PATIENCE), standby.last_sequence), ("", 2))
                self.assertRaises(TimeoutError, standby.wait_for_name, timeout=0)
                live.abandon()
            self.assertEqual([receipt.duplicate for receipt in receipts], [True, True, False])
            self.assertEqual(numbers(session, 3), [1, 2, 3])
        self.assertEqual(asyncio.run(last_of_a_later_process()), 3)

    def check_that_refusals_raise_and_leave_the_rest_working(self):
        with weir.Session(self.server) as session, weir.Publisher(self.server, advertisement="size < 5") as publisher:
            session.ensure(1, "size >")
            session.subscribe(1, "size > 0")
            self.assertRaisesRegex(weir.Refused, "^invalid_filter", session.flush, self.fail)
            self.assertEqual(session.receive(), weir.Answer("subscribe", 1, None))
            refused, taken = publisher.publish({"size": 9}), publisher.publish({"size": 1})
            self.assertRaisesRegex(weir.Refused, "^outside_advertisement", publisher.flush)
            self.assertEqual((refused.id, session.next_event().id), (None, taken.id))
        self.assertRaises(weir.Ended, publisher.publish, {"size": 1})

    def check_that_an_event_is_confirmed_only_once_it_is_handled(self):
        with self.assertRaises(ZeroDivisionError), weir.Session(self.server, "careful") as first:
            first.subscribe(1, "topic = 'careful'")
            first.flush(self.fail)
            self.send("careful", [1])
            self.assertEqual(numbers(first, 1), [1])
            first.modify(1, "topic = 'careful' AND n > 0")  # A change logs how far the session has got.
            first.flush(self.fail)
            self.send("careful", [2, 3])
            self.assertEqual(numbers(first, 1), [2])
            # Had the library confirmed event 2 by itself, this change would be logged with it, ahead of the others.
            first.modify(1, "topic = 'careful'")
            for _ in range(10):
                with weir.Session(self.server) as other:
                    other.subscribe(1, "FALSE")
                    other.flush(self.fail)
            1 / 0

        second, rest = weir.Session(self.server, "careful"), []
        self.assertEqual(numbers(second, 1), [2])
        second.ensure(1, "topic = 'careful'")
        second.flush(rest.append)
        second.close(rest.append)
        self.assertEqual([event["n"] for event in rest], [3])

        third = weir.Session(self.server, "careful")
        self.send("careful", [4])
        self.assertEqual(numbers(third, 1), [4])
        fourth = weir.Session(self.server, "careful")
        self.assertRaisesRegex(weir.Ended, "^fenced", list, third)
        weir.delete_session(self.server, "careful")
        self.assertRaisesRegex(weir.Ended, "^session_deleted", list, fourth)
        with weir.Session(self.server, "careful") as afresh:
            afresh.unsubscribe(1)
            self.assertEqual(afresh.receive().error.code, "unknown_subscription")

    def check_that_a_session_that_is_not_read_misses_nothing(self):
        with weir.Session(self.server, "idle") as session:
            session.subscribe(1, "topic = 'idle'")
            session.flush(self.fail)
            self.send("idle", range(100_000))
            self.assertEqual(numbers(session, 100_000), list(range(100_000)))

    def check_that_tasks_share_a_publisher_and_a_cancelled_read_loses_nothing(self):
        async def scenario():
            async with weir.aio.Session(self.server, "tasks") as session, weir.aio.Publisher(self.server) as publisher:
                session.subscribe(1, "topic = 'tasks'")
                await session.flush(self.fail)
                with self.assertRaises(TimeoutError):
                    await asyncio.wait_for(session.receive(), 0.01)

                async def send_in_turn(task):
                    return [await publisher.wait(await publisher.publish({"topic": "tasks", "n": task})) for _ in range(5)]

                saved = sum(await asyncio.gather(*map(send_in_turn, range(20))), [])
                self.assertCountEqual([(await anext(session)).id for _ in saved], saved)

        asyncio.run(asyncio.wait_for(scenario(), PATIENCE))

    def check_that_an_interrupt_at_any_point_drops_no_event(self):
        count, seen = 3000, []
        with weir.Session(self.server, "interrupted") as session:
            session.subscribe(1, "topic = 'interrupted'")
            session.flush(self.fail)
            self.send("interrupted", range(count))
            for point in cycle(range(1, 60)):
                with interrupt_at(point):
                    seen.append(session.next_event(timeout=PATIENCE))
                if seen and seen[-1]["n"] == count - 1:
                    break
        self.assertEqual([event["n"] for event in seen], list(range(count)))

    def check_that_batches_drop_nothing_when_interrupted_and_the_last_is_not_confirmed(self):
        count, batches = 20_000, []
        self.owe("batches", range(count))
        with weir.Session(self.server, "batches") as session:
            for point in cycle(range(1, 90)):
                with interrupt_at(point):
                    batches.append(session.next_events(50, timeout=PATIENCE))
                if batches and batches[-1][-1]["n"] == count - 1:
                    break
        self.assertEqual([event["n"] for batch in batches for event in batch], list(range(count)))
        self.assertEqual(max(map(len, batches)), 50)
        self.assertLessEqual({event["n"] for event in batches[-1]}, set(self.still_owed("batches")))

    def check_that_an_event_whose_handler_fails_comes_again(self):
        with weir.Session(self.server, "failing") as session:
            session.subscribe(1, "topic = 'failing'")
            session.flush(self.fail)
            self.send("failing", [1, 2])
            session.unsubscribe(1)
            self.assertRaises(ZeroDivisionError, session.flush, lambda event: 1 / 0)
            self.assertEqual(numbers(session, 2), [1, 2])
            session.confirm()

    def owe(self, name, values):
        """Leaves a session with these events waiting for it."""
        with weir.Session(self.server, name) as session:
            session.subscribe(1, f"topic = '{name}'")
            session.flush(self.fail, timeout=PATIENCE)
        self.send(name, values)

    def still_owed(self, name):
        """The answer to a change comes after every event that is owed. A marker from another publisher need not."""
        events = []
        with weir.Session(self.server, name) as session:
            session.modify(1, f"topic = '{name}'")
            session.flush(events.append, timeout=PATIENCE)
        return [event["n"] for event in events]

    def check_that_no_way_of_closing_confirms_the_last_event(self):
        def plain(session, handle):
            try:
                1 / 0
            except ZeroDivisionError:  # This is older than the event.
                numbers(session, 1)
                session.close(handle)

        def raising(session, handle):
            with suppress(ZeroDivisionError):
                try:
                    numbers(session, 1)[0] / 0
                finally:
                    session.close(handle)

        def in_a_block(session, handle):
            with session:
                numbers(session, 1)
                if handle:
                    session.close(handle)

        def on_a_thread(session, handle):
            with session, ThreadPoolExecutor() as pool:
                pool.submit(numbers, session, 1).result()
                if handle:
                    session.close(handle)

        for use in plain, raising, in_a_block, on_a_thread:
            for handle in None, self.fail:
                name = f"{use.__name__}-{bool(handle)}"
                self.owe(name, [1])
                use(weir.Session(self.server, name), handle)
                self.assertEqual(self.still_owed(name), [1], name)

    def check_that_a_confirmed_event_does_not_come_again(self):
        def blocking(name, handle):
            with weir.Session(self.server, name) as session:
                session.confirm()  # Nothing has been taken, so this confirms nothing.
                self.assertEqual(numbers(session, 1), [1])
                session.confirm()
                session.confirm()
                if handle:
                    session.close(handle)
            self.assertRaisesRegex(weir.Ended, "^closed", session.confirm)

        def awaiting(name, handle):
            async def scenario():
                async with weir.aio.Session(self.server, name) as session:
                    self.assertEqual((await asyncio.wait_for(anext(session), PATIENCE))["n"], 1)
                    session.confirm()
                    if handle:
                        await session.close(handle)

            asyncio.run(asyncio.wait_for(scenario(), PATIENCE))

        for use in blocking, awaiting:
            for later in [], [2, 3]:
                name, handled = f"confirmed-{use.__name__}-{len(later)}", []
                self.owe(name, [1] + later)
                use(name, handled.append if later else None)
                self.assertEqual(([event["n"] for event in handled], self.still_owed(name)), (later, []), name)

    def check_that_a_session_without_a_name_gives_its_handler_the_rest_since_no_process_comes_next(self):
        session, handled = weir.Session(self.server), []
        session.subscribe(1, "topic = 'nameless'")
        session.flush(self.fail, timeout=PATIENCE)
        self.send("nameless", [1, 2, 3])
        session.unsubscribe(1)  # Its answer comes after every event that is owed.
        self.assertEqual(numbers(session, 1), [1])
        session.close(handled.append, timeout=PATIENCE)
        self.assertEqual([event["n"] for event in handled], [2, 3])

    def check_that_close_repeats_no_event_after_an_interrupted_read(self):
        self.owe("asked", [])
        for read in next, weir.Session.next_event, weir.Session.receive:
            for point in range(2, 9):  # At the first, the read has not begun.
                self.send("asked", range(2))
                session = weir.Session(self.server, "asked")
                seen = [session.next_event(timeout=PATIENCE)]
                try:
                    with signal_at(point, interrupt):
                        seen.append(read(session))
                except KeyboardInterrupt:
                    session.close(seen.append, timeout=PATIENCE)
                else:
                    session.close(seen.append, timeout=PATIENCE)
                self.assertEqual([event["n"] for event in seen] + self.still_owed("asked"), [0, 1], (read, point))

    def check_that_a_caught_failure_keeps_its_event(self):
        for name in "caught-block", "caught-close":
            self.owe(name, [1])
            with weir.Session(self.server, name) as session:
                with suppress(ZeroDivisionError):
                    numbers(session, 1)[0] / 0
                if name == "caught-close":
                    session.close(self.fail)
            self.assertEqual(self.still_owed(name), [1], name)

    def check_that_close_does_not_confirm_the_event_of_a_task_that_failed(self):
        async def scenario(name, fate, handle):
            session, has_taken = weir.aio.Session(self.server, name), asyncio.Event()

            async def work():
                async for _ in session:
                    has_taken.set()
                    if fate == "raised":
                        raise OSError("the database is down")
                    if fate != "idle":
                        await asyncio.Future()

            worker = asyncio.create_task(work())
            await has_taken.wait()
            worker.cancel()
            if fate != "unawaited":
                await asyncio.wait([worker])
            async with session:
                if handle:
                    await session.close(handle)

        for fate in "cancelled", "unawaited", "raised", "idle":
            for has_handler in False, True:
                name, handled, again = f"{fate}-{has_handler}", [], int(fate != "idle")
                self.owe(name, [1])
                asyncio.run(asyncio.wait_for(scenario(name, fate, handled.append if has_handler else None), PATIENCE))
                self.assertEqual((handled, len(self.still_owed(name))), ([], again), name)

    def check_that_close_keeps_the_event_of_a_cancelled_task_that_read_through_wait_for(self):
        async def scenario(name, read, is_cancelled):
            session, has_taken, handled = weir.aio.Session(self.server, name), asyncio.Event(), []

            async def work():
                await asyncio.wait_for(read(session), PATIENCE)
                has_taken.set()
                if is_cancelled:
                    await asyncio.Future()
                session.confirm()

            worker = asyncio.create_task(work())
            await has_taken.wait()
            worker.cancel()
            await asyncio.wait([worker])
            await session.close(handled.append)
            return len(handled)

        for read in anext, weir.aio.Session.next_event, weir.aio.Session.receive:
            for is_cancelled in False, True:
                name = f"wait-for-{read.__name__}-{is_cancelled}"
                self.owe(name, [1])
                handled = asyncio.run(asyncio.wait_for(scenario(name, read, is_cancelled), PATIENCE))
                self.assertEqual((handled, self.still_owed(name)), (0, [1] if is_cancelled else []), name)

    def owed_after_a_read_that_never_began(self, name, work):
        """What is owed after `close(handle)`, once a task that has taken an event is cancelled within `work(session)`."""
        async def scenario():
            session = weir.aio.Session(self.server, name)

            async def take_one_and_work():
                await session.next_event()
                worker.cancel()  # This takes effect when the task next waits.
                await work(session)

            worker = asyncio.create_task(take_one_and_work())
            await asyncio.wait([worker])
            await session.close(self.fail)

        self.owe(name, [1])
        asyncio.run(asyncio.wait_for(scenario(), PATIENCE))
        return self.still_owed(name)

    def check_that_a_read_that_never_began_does_not_confirm_an_unhandled_event(self):
        async def prepare_the_next_read_and_then_handle(session):
            with closing(session.next_event()):
                await asyncio.Future()

        self.assertEqual(self.owed_after_a_read_that_never_began("read-ahead", prepare_the_next_read_and_then_handle), [1])

    def check_that_close_repeats_no_event_after_a_read_that_never_began(self):
        async def read_on(session):
            await asyncio.create_task(session.next_event())

        async def confirm_and_read_on(session):
            session.confirm()
            await read_on(session)

        self.assertEqual(self.owed_after_a_read_that_never_began("read-on", read_on), [1])
        self.assertEqual(self.owed_after_a_read_that_never_began("confirm-and-read-on", confirm_and_read_on), [])

    def check_that_an_interrupt_at_any_point_leaves_each_receipt_its_own_answer(self):
        receipts = []
        with weir.Publisher(self.server, advertisement="good = TRUE") as publisher:
            for point in range(1, 120):
                for good in True, False:
                    with interrupt_at(point):
                        receipts.append((good, publisher.publish({"good": good})))
                    receipts.append((good, publisher.publish({"good": good})))
                with suppress(weir.Refused), interrupt_at(point):
                    publisher.flush(timeout=PATIENCE)
            publisher.publish({"good": False})
            self.assertRaises(weir.Refused, publisher.flush, timeout=PATIENCE)
        for good, receipt in receipts:
            self.assertEqual((receipt.id is not None, receipt.error is None), (good, good))

    def check_that_a_signal_handler_may_use_a_publisher_at_any_point(self):
        publisher, receipts = weir.Publisher(self.server, advertisement="good = TRUE"), []
        self.addCleanup(publisher.abandon)

        def publish():
            receipts.extend((good, publisher.publish({"good": good})) for good in (True, False, False, True))

        def handler():
            publish()
            publisher.wait(receipts[-1][1], timeout=PATIENCE)  # This takes every answer that the flush is waiting for.

        for point in range(1, 80):
            publish()
            count = len(receipts)
            with self.assertRaises(weir.Refused), signal_at(point, handler):
                publisher.flush(timeout=PATIENCE)
            if len(receipts) > count and point > 10:  # By then the flush has begun, so it does not cover the handler's events.
                self.assertRaises(weir.Refused, publisher.flush, timeout=PATIENCE)
            with suppress(weir.Refused):
                publisher.flush(timeout=PATIENCE)
            for good, receipt in receipts:
                self.assertEqual((receipt.id is not None, receipt.error is None), (good, good))

    def check_that_a_signal_handler_that_closes_a_session_repeats_no_event(self):
        self.owe("signalled", [])
        for point in range(1, 20):
            self.send("signalled", range(3))
            session, seen = weir.Session(self.server, "signalled"), []
            seen.append(session.next_event(timeout=PATIENCE))
            session.confirm()
            with suppress(weir.Ended):
                with signal_at(point, lambda: session.close(seen.append, timeout=PATIENCE)):
                    seen.append(session.next_event(timeout=PATIENCE))
                session.confirm()
            session.close(seen.append, timeout=PATIENCE)
            self.assertCountEqual([event["n"] for event in seen] + self.still_owed("signalled"), range(3))

    def check_that_a_change_that_races_with_close_is_made_or_raises(self):
        for point in range(1, 12):
            session, was_accepted = weir.Session(self.server, "racing"), False
            # Here is how far another thread's close may have got, at any of the places where threads switch.
            with suppress(weir.Ended), signal_at(point, lambda: session._begin_closing(erase=False)):
                session.subscribe(point, "FALSE")
                was_accepted = True
            session.close(timeout=PATIENCE)
            with weir.Session(self.server, "racing") as session:
                session.unsubscribe(point)
                self.assertEqual(session.receive(timeout=PATIENCE).error is None, was_accepted)

    def check_that_flush_raises_exactly_if_wait_has_left_a_refusal_untold(self):
        with weir.Publisher(self.server, advertisement="size < 5") as publisher:
            for dropped in 1, 5000, 0:
                receipts = [publisher.publish({"size": 9}) for _ in range(2000)]
                for _ in range(dropped):
                    publisher.publish({"size": 9})
                publisher.wait(publisher.publish({"size": 1}))
                for receipt in receipts:
                    self.assertRaises(weir.Refused, publisher.wait, receipt)
                if dropped:
                    self.assertRaises(weir.Refused, publisher.flush)
                publisher.flush()

    def check_that_the_calls_of_tasks_take_effect_in_the_order_made(self):
        async def scenario():
            publisher = weir.aio.Publisher(self.server, advertisement="size < 5")
            sizes = [0] * 200 + [300_000] * 200  # The large events fill the window.
            *receipts, _ = await asyncio.gather(*(publisher.publish({"size": 1}, b"x" * size) for size in sizes), publisher.flush())
            order = [int(receipt.id.split(":")[1]) for receipt in receipts]
            self.assertEqual(order, sorted(order))
            await publisher.publish({"size": 9})
            flushes = await asyncio.gather(publisher.flush(), publisher.close(), return_exceptions=True)
            self.assertEqual(list(map(type, flushes)), [weir.Refused] * 2)

        asyncio.run(asyncio.wait_for(scenario(), PATIENCE))

    def check_that_flushes_begun_together_all_raise_a_refusal_that_has_come_already(self):
        async def scenario():
            publisher = weir.aio.Publisher(self.server, advertisement="size < 5")
            receipt = await publisher.publish({"size": 9})
            await publisher._waiters.until(publisher, lambda: publisher._is_answered(receipt))
            flushes = await asyncio.gather(publisher.flush(), publisher.close(), return_exceptions=True)
            self.assertEqual(list(map(type, flushes)), [weir.Refused] * 2)

        asyncio.run(asyncio.wait_for(scenario(), PATIENCE))

    def check_that_ensure_is_one_request(self):
        with weir.Session(self.server) as session:
            for id in 1, 1, 2:
                session.ensure(id, "FALSE")
            self.assertEqual([session.receive() for _ in range(3)],
                             [weir.Answer(op, id, None) for op, id in (("subscribe", 1), ("modify", 1), ("subscribe", 2))])
            self.assertEqual(session._native.requests(), 3)

    def check_that_a_session_lists_its_filters_behind_a_backlog_and_catches_up(self):
        filters = {id: f"topic = 'listed{id}'" for id in range(-2000, 2000)}
        with weir.Session(self.server, "listed") as session:
            for id, filter in filters.items():
                session.subscribe(id, filter)
            session.flush(self.fail, timeout=PATIENCE)
        self.send("listed0", range(20_000))
        with weir.Session(self.server, "listed", mark_caught_up=True) as session:
            self.assertEqual(session.subscriptions(timeout=PATIENCE), filters)
            self.assertEqual([type(session.receive(timeout=PATIENCE)) for _ in range(20_001)], [weir.Event] * 20_000 + [weir.CaughtUp])
        self.assertRaises(weir.Ended, session.subscriptions)
        self.assertRaisesRegex(weir.Ended, "^no_such_session", asyncio.run, weir.aio.Session(self.server, "unlisted", mode="resume").subscriptions())

    def check_that_close_tells_of_a_change_that_it_leaves_unanswered(self):
        with weir.Session(self.server, "hasty") as session:
            session.subscribe(1, "topic = 'hasty'")
            session.flush(self.fail, timeout=PATIENCE)
        self.send("hasty", [1])
        with self.assertRaisesRegex(weir.Ended, "^unavailable"), weir.Session(self.server, "hasty") as session:
            session.subscribe(2, "FALSE")

        async def scenario():
            async with weir.aio.Session(self.server, "hasty") as session:
                session.subscribe(3, "FALSE")

        self.assertRaisesRegex(weir.Ended, "^unavailable", asyncio.run, asyncio.wait_for(scenario(), PATIENCE))
        with weir.Session(self.server, "hasty") as session:
            self.assertEqual(numbers(session, 1), [1])

    def check_that_close_makes_the_changes_behind_a_refused_one(self):
        def fill(session):
            session.subscribe(1, "(")
            for id in range(2, 2002):
                session.subscribe(id, "FALSE")
            return session

        async def close_async():
            await fill(weir.aio.Session(self.server, "refused-aio")).close(self.fail)

        self.assertRaises(weir.Refused, fill(weir.Session(self.server, "refused")).close, self.fail, timeout=PATIENCE)
        self.assertRaises(weir.Refused, asyncio.run, asyncio.wait_for(close_async(), PATIENCE))
        for name in "refused", "refused-aio":
            with weir.Session(self.server, name) as session:
                session.unsubscribe(2001)
                session.flush(self.fail, timeout=PATIENCE)

    def check_that_a_close_after_one_that_timed_out_is_no_success(self):
        nowhere = "127.0.0.1:1"
        publisher, session = weir.Publisher(nowhere), weir.Session(nowhere, "unreached")
        publisher.publish({"n": 1})
        session.subscribe(1, "FALSE")
        for channel in publisher, session:
            self.assertRaises(TimeoutError, channel.close, timeout=0.01)
            self.assertRaisesRegex(weir.Ended, "^unavailable", channel.close)

    def check_that_a_close_which_waited_behind_a_cancelled_one_is_no_success(self):
        async def close_twice():
            publisher = weir.aio.Publisher("127.0.0.1:1")

            async def fill():
                with suppress(weir.Ended):
                    while True:
                        await publisher.publish({"n": 1}, bytes(500_000))

            filling, first, second = map(asyncio.create_task, (fill(), publisher.close(), publisher.close()))
            await asyncio.sleep(0)  # Each task runs until it has to wait.
            first.cancel()
            await filling
            await second

        self.assertRaisesRegex(weir.Ended, "^unavailable", asyncio.run, asyncio.wait_for(close_twice(), PATIENCE))

    def check_that_a_close_which_is_cancelled_as_the_last_answer_comes_hides_no_refusal(self):
        async def close_twice():
            publisher = weir.aio.Publisher(self.server, advertisement="size < 5")
            receipt = await publisher.publish({"size": 9})
            first = asyncio.create_task(publisher.close())
            await asyncio.sleep(0)
            wait_until(lambda: publisher._is_answered(receipt), "the answer")  # As another task may, before `first` runs again.
            first.cancel()
            with suppress(asyncio.CancelledError):
                await first
            await publisher.close()

        self.assertRaises(weir.WeirError, asyncio.run, close_twice())

    def check_that_a_daemon_thread_that_is_deleting_lets_the_process_exit(self):
        program = """if True:
            import contextlib, sys, threading, time, types, weir
            def delete(weir=weir, suppress=contextlib.suppress):
                while True:
                    with suppress(weir.WeirError):
                        weir.delete_session("127.0.0.1:1", "s", timeout=0.01)
            class SlowToGo:
                def __del__(self, sleep=time.sleep):
                    sleep(0.3)
            sys.modules["slow"] = types.ModuleType("slow")
            sys.modules["slow"].it = SlowToGo()
            threading.Thread(target=delete, daemon=True).start()
            time.sleep(0.1)"""
        self.assertEqual(subprocess.run([sys.executable, "-c", program], timeout=PATIENCE).returncode, 0)

    def check_that_close_does_not_take_its_handlers_error_for_success(self):
        def handle(event):
            raise weir.Ended("closed", "some other channel is closed")

        def resume(kind):
            session = kind(self.server, "handled")
            session.modify(1, "FALSE")  # It cannot close before this is answered, and the event comes first.
            return session

        async def scenario():
            await resume(weir.aio.Session).close(handle)

        with weir.Session(self.server, "handled") as session:
            session.subscribe(1, "topic = 'handled'")
            session.flush(self.fail, timeout=PATIENCE)
        self.send("handled", [1])
        for close in lambda: resume(weir.Session).close(handle), lambda: asyncio.run(scenario()):
            self.assertRaisesRegex(weir.Ended, "some other channel", close)

    def check_that_a_forked_child_leaves_its_parents_channels_alone(self):
        with weir.Session(self.server) as session:
            if not (child := os.fork()):
                try:
                    session.receive(timeout=0)
                except weir.Ended:
                    os._exit(0)
                finally:
                    os._exit(1)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            session.subscribe(1, "FALSE")
            session.flush(self.fail, timeout=PATIENCE)

    def check_that_the_example_follows_the_market(self):
        with weir.Publisher(self.server, "market", key="symbol") as market:
            market.publish({"symbol": "AAB", "price": 100.0})
            market.flush()
            example = self.spawn(sys.executable, PACKAGE / "examples" / "follow_the_market.py", "AAB", "--server", self.server, stdout=subprocess.PIPE)
            self.addCleanup(example.stdout.close)
            self.assertEqual(example.stdout.readline().split()[-1], "100.0")
            for price in 100.8, 101.6, 101.7, 150.0, 20.0, 20.01:
                market.publish({"symbol": "AAB", "price": price})
                self.assertEqual(example.stdout.readline().split()[-1], str(price))

    def check_that_a_snapshot_and_a_leave_can_be_replayed_as_events(self):
        with weir.Publisher(self.server, "rooms", key="room") as sensors, weir.Session(self.server, conflate=0.01) as session:
            first = sensors.publish({"room": "attic", "lux": 9})
            sensors.flush()
            session.subscribe(1, "lux > 5", snapshot=True, leaves=True)
            self.assertEqual([type(session.receive(timeout=PATIENCE)) for _ in range(3)], [weir.Answer, weir.Snapshot, weir.SnapshotEnd])
            sensors.publish({"room": "attic", "lux": 1})
            left = session.next_event(timeout=PATIENCE)
            self.assertEqual((type(left), left.attributes), (weir.Left, {"room": "attic"}))
        for start, lux in (first.id, 9), (left.time, 1):
            with weir.Session(self.server, replay=weir.Replay(start, {1: "lux > 5", 2: "lux <= 5"})) as session:
                self.assertEqual(session.next_event(timeout=PATIENCE)["lux"], lux)

    def check_that_reading_while_large_snapshots_arrive_does_not_deadlock(self):
        with weir.Publisher(self.server, "shelves", key="shelf") as stock:
            for shelf in range(300):
                stock.publish({"shelf": shelf}, b"x" * 200)
        # A deadlock would hold the GIL, so only another process can notice it.
        program = f"""if True:
            import weir
            with weir.Session({self.server!r}) as session:
                for _ in range(300):
                    session.ensure(1, "shelf >= 0", snapshot=True)
                print(sum(isinstance(session.receive(), weir.Snapshot) for _ in range(300 * 302)))"""
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program], text=True, timeout=PATIENCE), "90000\n")

    def check_that_the_programs_in_the_readme_run(self):
        programs = re.findall(r"```python\n(.*?)```", (PACKAGE / "README.md").read_text(), re.DOTALL)
        for program, last_words in zip(programs, ["34.5 b'any bytes'\n", "{'celsius': 31}\n"], strict=True):
            said = subprocess.check_output([sys.executable, "-c", program], env=os.environ | {"WEIR_SERVER": self.server},
                                           text=True, timeout=PATIENCE)
            self.assertTrue(said.endswith(last_words), said)


class Failover(WeirTest):
    COUNT = 30_000

    def test_the_default_servers_are_several_brokers_of_a_local_cluster(self):
        self.assertLessEqual({"127.1.0.1:7400", "127.1.0.2:7400", "127.2.0.1:7400"}, set(weir._channels.LOCAL_SERVERS.split(",")))

    def test_blocking_and_asyncio_sessions_get_each_event_once_though_their_broker_is_killed(self):
        self.up()
        blocking = weir.Session(self.brokers["b1"]["client"], "blocking")
        blocking.subscribe(1, "n >= 0")
        blocking.flush(self.fail)
        victim = blocking.broker

        async def publish():
            async with weir.aio.Publisher(self.brokers[victim]["client"], "feed") as publisher:
                for n in range(self.COUNT):
                    receipt = await publisher.publish({"n": n})
                    if n % 500 == 0:
                        await publisher.wait(receipt)

        def read_and_kill():
            seen = numbers(blocking, self.COUNT // 3)
            self.kill(victim)
            blocking.modify(1, "n > -1")
            seen += numbers(blocking, self.COUNT - len(seen))
            blocking.close(self.fail, timeout=PATIENCE)
            return seen

        async def scenario():
            async with weir.aio.Session(self.brokers[victim]["client"], "awaiting") as session:
                session.subscribe(1, "n >= 0")
                await session.flush(self.fail)
                self.assertEqual(session.broker, victim)
                others = asyncio.gather(publish(), asyncio.to_thread(read_and_kill))
                seen = [(await anext(session))["n"] for _ in range(self.COUNT)]
                self.assertEqual([seen, (await others)[1]], [list(range(self.COUNT))] * 2)
                await session.close(self.fail)

        asyncio.run(asyncio.wait_for(scenario(), PATIENCE))
        self.assertNotIn(blocking.broker, (victim, None))


class Secure(SecureTest):
    def test_a_tenant_connects_with_its_credential_over_tls(self):
        self.up_secure()
        acme = weir.Cluster(self.server, self.tenant("add", "acme", "--rights", "publish,subscribe"), Path(self.ca))
        del os.environ["WEIR_CA"], os.environ["WEIR_CREDENTIAL"]
        ssl.create_default_context(cafile=self.ca)
        with weir.Session(acme, "desk") as session, weir.Publisher(acme) as publisher:
            session.subscribe(1, "TRUE")
            session.flush(self.fail)
            self.assertEqual(publisher.wait(publisher.publish({"n": 1})), session.next_event().id)
        for impostor in weir.Cluster(self.server, "acme.guess", self.ca), weir.Cluster(self.server):
            self.assertRaisesRegex(weir.Ended, "^unauthenticated", weir.Session(impostor).receive, timeout=PATIENCE)
        self.assertNotIn(acme.credential, repr(acme))


class AcceptingAGap(GapTest):
    def test_the_session_goes_on_with_its_filters(self):
        server = self.brokers["b1"]["client"]
        with weir.Session(server, "desk") as session:
            session.subscribe(1, "n > 0")
            session.receive(timeout=PATIENCE)
        self.lose_event_1_and_publish_2()
        with self.assertRaises(weir.Ended) as ended, weir.Session(server, "desk") as session:
            numbers(session, 1)
        self.assertEqual(ended.exception.code, "data_lost")
        with weir.Session(server, "desk", accept_gap=True) as session:
            self.assertEqual(numbers(session, 1), [2])
        with self.assertRaises(TypeError):
            weir.Session(server, "desk", accept_gap={1: "n < 0"})


if __name__ == "__main__":
    unittest.main()
