"""What the blocking and asyncio classes share. A method that would have to wait returns None or False instead.

A signal handler may raise an exception, such as KeyboardInterrupt, almost anywhere in this code. So a notification stays
in the native queue while it is handled, handling it twice does no harm, and one last assignment moves `_position` past it.

A signal handler may also use the same channel, and so move `_position` itself. Each step therefore checks that it has not
moved, and makes no call between that check and its assignments: Python runs no handler there.
"""

import logging
import math
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, Generic, Self, TypeVar
from weakref import WeakSet, ref

from . import _native
from ._attributes import Attributes, flattened
from ._refusals import Refusals
from ._values import (Answer, CaughtUp, Cluster, Ended, Event, GapFilters, Incomplete, Op, OpenMode, Receipt, Refused, Replay, SnapshotEnd,
                      WeirError)

SUBSCRIBE, MODIFY, UNSUBSCRIBE, ENSURE = range(4)  # As in weir::ChangeOp.
OP_NAMES: tuple[Op, ...] = ("subscribe", "modify", "unsubscribe")
OPEN_MODES: tuple[OpenMode, ...] = ("either", "create", "resume")  # As in weir::OpenMode.
MOST_UNANSWERED_CHANGES = 65_536
# A few brokers of `weir up`, since one may be dead, and then a broker with no settings.
LOCAL_SERVERS = "127.1.0.1:7400,127.1.0.2:7400,127.2.0.1:7400,127.0.0.1:7400"

log = logging.getLogger("weir")
Native = TypeVar("Native", _native.Publisher, _native.Session)
Item = TypeVar("Item", bound=Event | Answer | CaughtUp | list[Event])


def connection_args(cluster: Cluster | str) -> tuple[list[str], str, str]:
    if isinstance(cluster, str):
        cluster = Cluster(cluster)
    servers = cluster.servers or os.environ.get("WEIR_SERVER") or LOCAL_SERVERS
    return servers.split(",") if isinstance(servers, str) else list(servers), cluster.credential, os.fspath(cluster.ca)


class Request:
    """A listing or a deletion. It does nothing more once its `with` block has been left, however that happens."""

    def __init__(self, name: str, native: _native.Request, kind_of_failure: type[WeirError]) -> None:
        self.name, self._native, self._kind_of_failure = name, native, kind_of_failure
        self.filters: dict[int, str] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._native.abandon()

    def is_answered(self) -> bool:
        if not (outcome := self._native.outcome()):
            return False
        failure, self.filters = outcome
        if failure:
            raise self._kind_of_failure(*failure)
        return True


@contextmanager
def deletion(cluster: Cluster | str, name: str) -> Iterator[Request]:
    try:
        with Request(name, _native.delete_session(*connection_args(cluster), name), WeirError) as request:
            yield request
    except TimeoutError:
        raise WeirError("unavailable", "still waiting for a broker") from None


class Channel(Generic[Native]):
    def __init__(self, native: Native) -> None:
        self._held: Native | None = native
        self._ending: tuple[str, str] | None = None
        self._is_closing = False
        self._was_close_cut_short = False
        self._position = (0, 0)  # How many notifications have been handled, and how many of those were answers.
        self._final_requests = 0
        self._resumed: bool | None = None
        self._is_open_answered = False
        self.name: str = native.name()
        self.broker: str | None = None
        """The broker in use, as last heard. Failing over needs nothing from the application."""
        self.waiting_for: str | None = None
        """What the broker last said was holding a session up, for people. The `weir` logger warns of it too."""
        _open_channels.add(self)

    def abandon(self) -> None:
        """Disconnects at once, as a crash would."""
        self._ending = self._ending or ("closed", "it was abandoned")
        self._final_requests = self._requests
        if native := self._held:
            native.abandon()
        self._held = None

    @property
    def _requests(self) -> int:
        return self._held.requests() if self._held else self._final_requests

    @property
    def _unanswered(self) -> int:
        return self._requests - self._position[1]

    @property
    def _native(self) -> Native:
        if self._ending is not None or self._held is None:
            raise Ended(*self._ending or ("closed", "it is closed"))
        return self._held

    def _check_open(self) -> None:
        if self._is_closing:
            raise Ended("closed", "it is closed")

    def _check_no_close_was_cut_short(self) -> None:
        if self._was_close_cut_short:
            raise Ended("unavailable", "an earlier close was cut short, and gave up what was on its way")

    def _pass(self, position: tuple[int, int]) -> None:
        """Moves past the notification at `position`, which is no answer."""
        if self._position == position:
            self._position = position[0] + 1, position[1]

    def _note(self, notification: tuple[Any, ...]) -> None:
        if notification[0] == "ended":
            self._ending = notification[1]
            return
        if notification[0] == "waiting":
            self.waiting_for = notification[1]
            log.warning("%s is waiting for %s", self.name, notification[1])
            return
        if notification[0] == "unreachable":
            log.warning("%s cannot reach %s, and goes on trying: %s", self.name, *notification[1:])
            return
        _, connected, broker, reason, resumed, is_standing_by = notification
        self._is_open_answered |= connected or is_standing_by
        if connected:
            self._resumed = resumed
        self.broker = broker if connected else None
        log.info("%s is %s", self.name, f"connected to {broker}" if connected else f"not connected: {reason}")


_open_channels: WeakSet[Channel[Any]] = WeakSet()


def _leave_channels_to_parent() -> None:
    """A forked child shares their file descriptors, so by waiting on one it would take the parent's wake-ups."""
    for channel in list(_open_channels):
        channel._ending = "closed", "it belongs to the parent process"
        Channel.abandon(channel)


os.register_at_fork(after_in_child=_leave_channels_to_parent)


class PublisherChannel(Channel[_native.Publisher]):
    def __init__(self, cluster: Cluster | str = "", name: str = "", *, advertisement: str = "", sequence: str = "",
                 standby: bool = False, resume_after: int | None = None, key: str = "", sequence_epoch: int = 0,
                 key_ttl: float = 0) -> None:
        """A later publisher with the same name fences this one out. Without a name, one is generated.

        `advertisement` is a filter that all its events satisfy: others are refused. `sequence` names an int attribute that
        rises with each event: one that the name has got beyond is not published again. A `standby` waits until no living
        process has the name, instead of fencing it out. `resume_after` gives the name's last number, if a recovery may have lost it.
        `key` names attributes, with commas: the brokers keep the last event for each value of those.
        A higher `sequence_epoch`, such as the next day, begins the numbers afresh, and all events of a lower one are duplicates.
        With `key_ttl`, a key that has had no event for so many seconds loses its value.
        """
        if not 0 <= sequence_epoch < 2**64:
            raise ValueError("sequence_epoch must be from 0 to 2**64 - 1")
        super().__init__(_native.Publisher(*connection_args(cluster), name, advertisement, sequence, standby, resume_after, key, sequence_epoch,
                                           math.ceil(key_ttl * 1000)))
        self._refusals = Refusals()

    @property
    def last_sequence(self) -> int | None:
        """The highest sequence number that is known to be saved under this name, by any process."""
        return self._native.last_sequence()

    @contextmanager
    def _leaving(self, error: BaseException) -> Iterator[bool]:
        """For an exception that leaves the `with` block. It yields whether to try closing, for a limited time, before abandoning.

        That is so after exiting with the status 0 or closing a generator, since neither is a failure.
        """
        self._collect()
        was_open = self._ending is None
        is_success = error.code in (None, 0) if isinstance(error, SystemExit) else isinstance(error, GeneratorExit)
        try:
            with suppress(TimeoutError):
                yield is_success and (self._unanswered > 0 or self._is_open_answered)
        finally:
            self.abandon()
            if was_open and self._unanswered:
                log.warning("%s is abandoned after %r, and %d of its events may not be saved", self.name, error, self._unanswered)

    def _has_name(self) -> bool:
        self._collect()
        return self._fail_if_ended() or self._resumed is not None

    def _collect(self) -> bool:
        """Handles the queued notifications, and returns whether there were any."""
        before = self._position
        while (native := self._held) and (notification := native.peek((position := self._position)[0])):
            if notification[0] == "published":
                self._fill_in(native.receipt(position[1] + 1), position, *notification[1:])
            else:
                self._note(notification)
                self._pass(position)
        return self._position != before

    def _fill_in(self, receipt: Receipt, position: tuple[int, int], error: tuple[str, str] | None, id: str) -> None:
        after = position[0] + 1, position[1] + 1
        if error is None:
            if self._position == position:
                receipt.id, self._position = id, after
            return
        self._is_open_answered |= error[0] == "disk_full"  # A full stream answers an Open in no other way.
        refusal, event = receipt.error or Refused(*error), (after[1], ref(receipt))
        if self._position == position:
            receipt.error, self._refusals.untold[refusal], self._position = refusal, event, after
        self._refusals.prune()

    def _try_publish(self, attributes: Attributes, payload: bytes | str) -> Receipt | None:
        self._check_open()
        self._collect()
        receipt, attributes = Receipt(), attributes if isinstance(attributes, dict) else dict(attributes)
        is_queued = self._native.try_publish(attributes, payload, receipt)
        if is_queued is None:
            pairs = list(flattened(attributes))
            if len(plain := dict(pairs)) < len(pairs):
                raise ValueError("a nested attribute has the same dotted name as another")
            is_queued = self._native.try_publish(plain, payload, receipt)
        return receipt if is_queued else None

    def _is_answered(self, receipt: Receipt) -> bool:
        self._collect()
        return receipt.done or self._fail_if_ended()

    def _has_answers(self, count: int) -> bool:
        self._collect()
        return (self._is_open_answered and self._position[1] >= count) or self._fail_if_ended()

    def _begin_closing(self) -> None:
        self._check_no_close_was_cut_short()
        self._is_closing = True
        if native := self._held:
            native.close()

    def _has_closed(self) -> bool:
        self._collect()
        return self._has_ended_well or self._fail_if_ended()

    @property
    def _has_ended_well(self) -> bool:
        """One that has had the name has done its work once it has every answer, whatever ends it afterwards."""
        return self._ending is not None and (self._ending[0] == "closed" or self._resumed is not None)

    def _fail_if_ended(self) -> bool:
        if self._ending is not None:
            raise Ended(*self._ending)
        return False

    def _finish_closing(self) -> None:
        is_all_told = self._has_ended_well and self._unanswered == 0 and not self._refusals.untold
        self._was_close_cut_short |= self._held is not None and not is_all_told
        self.abandon()

    def _outcome(self, receipt: Receipt) -> str:
        if receipt.error is not None:
            self._refusals.raise_one(receipt.error)
        assert receipt.id is not None
        return receipt.id


class SessionChannel(Channel[_native.Session]):
    def __init__(self, cluster: Cluster | str = "", name: str = "", *, mode: OpenMode = "either",
                 accept_gap: bool | GapFilters = False, conflate: float = 0, replay: Replay | None = None,
                 mark_caught_up: bool = False) -> None:
        """A session with a name outlives the process, with its subscriptions and the events it has yet to receive.

        One without is deleted when it is closed. With the `mode` "create" it ends with `session_exists` if it exists, and
        with "resume" it ends with `no_such_session` unless it does. `accept_gap` lets one that ended with `data_lost`
        go on after the lost events: with its stored filters if it is True, or with `GapFilters`, each of which gets an `Answer`.
        With `conflate` it gets only the latest event of each key in so many seconds.
        With `mark_caught_up`, `receive` returns a `CaughtUp` where the live events begin.
        """
        if mode not in OPEN_MODES:
            raise ValueError(f"mode must be one of {', '.join(OPEN_MODES)}")
        if isinstance(accept_gap, Mapping):
            raise TypeError("give the filters as accept_gap=GapFilters(filters)")
        given = dict(accept_gap.filters) if isinstance(accept_gap, GapFilters) else {}
        if given and replay:
            raise ValueError("a replay is of a new session, which has no gap")
        super().__init__(_native.Session(*connection_args(cluster), name, OPEN_MODES.index(mode), bool(accept_gap), len(given),
                                         math.ceil(conflate * 1000), replay._arguments() if replay else None, mark_caught_up))
        self._is_durable = bool(name)
        self._has_dropped_a_change = False
        self._is_stopped = False
        self._refusal_while_closing: WeirError | None = None
        self._skipped_marks: tuple[SnapshotEnd | CaughtUp, ...] = ()  # Other reads have passed them, and `receive` still gives them.
        self._ids_of_skipped_ends: set[int] = set()
        self._peeked: Event | Answer | CaughtUp | list[Event] | None = None  # What the latest read found, at `_peeked_at`, until it is confirmed.
        self._peeked_at = self._position
        if replay:
            for id, filter in replay.filters.items():
                self.subscribe(id, filter, leaves=replay.leaves)
        if isinstance(accept_gap, GapFilters):
            for id, filter in given.items():  # Nobody could read their answers yet, so there may be any number.
                self._has_dropped_a_change |= not self._native.try_change(ENSURE, id, filter, accept_gap.snapshot, accept_gap.leaves)

    @property
    def resumed(self) -> bool | None:
        """Whether an earlier process made the session. It is known by the first event or answer, and None until then."""
        return self._resumed

    def subscribe(self, id: int, filter: str, *, snapshot: bool = False, leaves: bool = False) -> None:
        """Like the other changes this only queues the request. Its `Answer` comes among the events.

        With `snapshot`, that is followed by a `Snapshot` for each key whose last value the filter accepts, and a `SnapshotEnd`.
        With `leaves`, the subscription gets a `Left` whenever a key leaves it.
        """
        self._change(SUBSCRIBE, id, filter, snapshot, leaves)

    def modify(self, id: int, filter: str, *, snapshot: bool = False, leaves: bool = False) -> None:
        """Swaps the filter with no gap and no overlap."""
        self._change(MODIFY, id, filter, snapshot, leaves)

    def unsubscribe(self, id: int) -> None:
        self._change(UNSUBSCRIBE, id, "")

    def ensure(self, id: int, filter: str, *, snapshot: bool = False, leaves: bool = False) -> None:
        """Subscribes, or modifies if a resumed session has that id already. Its one `Answer` says which."""
        self._change(ENSURE, id, filter, snapshot, leaves)

    def confirm(self) -> None:
        """Says that the event or batch taken last has been handled, as asking for the next would. Call it before leaving a loop.

        It does not wait: the brokers are told a moment later, or when the session is closed.
        """
        native, position = self._native, self._position
        if self._owes_last_event and self._position == position:
            self._peeked = None
            native.confirm(position[0])

    @property
    def _owes_last_event(self) -> bool:
        """Whether the application has taken an event and not confirmed it, so that the next process must get it."""
        return self._is_durable and isinstance(self._peeked, (Event, list)) and self._position != self._peeked_at

    def _list(self) -> Request:
        if not (native := self._native.subscriptions()):
            raise Ended("closed", "it is closed")
        return Request(self.name, native, Ended)

    def _change(self, op: int, id: int, filter: str, snapshot: bool = False, leaves: bool = False) -> None:
        self._check_open()
        if self._unanswered >= MOST_UNANSWERED_CHANGES:  # Waiting would be no use: answers come by reading.
            raise Refused("quota_exceeded", "too many changes are unanswered: read the session")
        if snapshot and self._ids_of_skipped_ends:
            self._skipped_marks = tuple(mark for mark in self._skipped_marks if isinstance(mark, CaughtUp))
            self._ids_of_skipped_ends = set()
        if not self._native.try_change(op, id, filter, snapshot, leaves):
            self._check_open()  # Another thread, or a signal handler, may have begun to close it just now.
            self._has_dropped_a_change = True  # The session has ended, and reading will say so.

    @property
    def _awaits_answers(self) -> bool:
        return self._unanswered > 0 or self._has_dropped_a_change

    def _peek(self) -> Event | Answer | CaughtUp | None:
        """Returns the next event or answer, and goes on returning it until `_take` is called.

        It confirms all before that, since asking for more means that every earlier event has been handled.
        """
        while True:
            native, position = self._native, self._position
            self._peeked = None
            if not (notification := native.peek(position[0])):
                return None
            item: Event | Answer | CaughtUp
            if notification[0] == "event":
                if not (events := native.events(position[0], 1)):
                    continue
                item = events[0]
            elif notification[0] in ("changed", "snapshot_end"):
                kind, error, op, id = notification
                if kind == "changed":
                    item = Answer(OP_NAMES[op], id, error and Refused(*error))
                else:
                    item = SnapshotEnd(OP_NAMES[op], id, error and Incomplete(*error))
            elif notification[0] == "caught_up":
                item = CaughtUp()
            else:
                if notification[0] != "checkpoint":
                    self._note(notification)
                self._pass(position)
                continue
            if self._position == position and self._ending is None:
                self._peeked, self._peeked_at = item, position
                return item

    def _has_opened(self) -> bool:
        """It takes nothing, and until it is true there is nothing to confirm."""
        if not self._is_open_answered:
            self._peek()
        return self._is_open_answered

    def _peek_event(self) -> Event | None:
        """Like `_peek`, but it takes the answers on the way, and raises if one is a refusal."""
        while isinstance(item := self._peek(), (Answer, CaughtUp)):
            self._take_answer(item)
        return item

    def _peek_events(self, most: int) -> list[Event] | None:
        """A batch ends before a notification of any other kind."""
        if most < 1:
            raise ValueError("most must be at least 1")
        while first := self._peek_event():
            position = self._peeked_at
            events = self._native.events(position[0], most)
            if self._peeked is first and self._position == position:
                self._peeked = events
                return events
        return None

    def _peek_event_while_closing(self, has_handler: bool) -> Event | None:
        """Returns only events that the handler is to get, and raises `Ended` at the end.

        At the first event that nobody handles, the session is stopped, and nothing that it passes afterwards is confirmed.
        The changes behind one that is refused must still be made, so the refusal is kept for the end.
        """
        if self._owes_last_event:
            self._stop()
        while item := self._peek():
            if isinstance(item, Event):
                if has_handler and not self._is_stopped:
                    return item
                self._stop()
            elif isinstance(item, Answer):
                self._refusal_while_closing = self._refusal_while_closing or item.error
            self._take(item)
        return None

    def _stop(self) -> None:
        if not self._is_stopped:
            self._native.stop()
            self._is_stopped = True

    def _take(self, item: Item) -> Item:
        """Moves past what `_peek` returned. The result must go straight to the application, with no call in between.

        Python looks for signals when a function begins, a loop repeats or a native call returns, and not when a Python
        function returns. So either the application gets the item, or it stays in the queue.
        """
        is_answer, count = type(item) is Answer, len(item) if isinstance(item, list) else 1
        if self._peeked is not item:
            raise Ended(*self._ending) if self._ending else RuntimeError("a signal handler read the session during a read")
        handled, answers = before = self._position
        after = handled + count, answers + is_answer
        try:
            self._position = after
            return item
        except BaseException:  # A debugger's trace function can raise even here.
            self._position = before
            raise

    def _take_answer(self, answer: Answer | CaughtUp, keeps_ends: bool = False) -> None:
        """For callers that read only events. A snapshot's end is never kept for so long that it could pass for a later one's."""
        skipped = self._skipped_marks
        if isinstance(answer, CaughtUp) or (keeps_ends and isinstance(answer, SnapshotEnd)):
            skipped = *skipped, answer
        elif answer.id in self._ids_of_skipped_ends:
            skipped = tuple(mark for mark in skipped if isinstance(mark, CaughtUp) or mark.id != answer.id)
        if keeps_ends and isinstance(answer, SnapshotEnd):
            self._ids_of_skipped_ends.add(answer.id)
        error = answer.error if isinstance(answer, Answer) else None
        self._take(answer)
        self._skipped_marks = skipped
        if error:
            raise error

    def _take_skipped_mark(self) -> SnapshotEnd | CaughtUp:
        mark, self._skipped_marks = self._skipped_marks[0], self._skipped_marks[1:]
        return mark

    def _put_back(self, event: object) -> None:
        """Has that event come again because its handler failed, unless the handler had confirmed it."""
        if self._peeked is event:
            self._position = self._peeked_at

    def _begin_closing(self, erase: bool) -> None:
        self._check_no_close_was_cut_short()
        self._is_closing = True
        if self._ending is None and self._held:
            if erase:
                self._held.erase()
            else:
                self._held.close()

    @contextmanager
    def _closing(self, has_handler: bool) -> Iterator[None]:
        """Its block reads with `_peek_event_while_closing` until the session has ended."""
        was_open = self._ending is None
        self._begin_closing(erase=not self._is_durable and not has_handler)
        try:
            yield
        except BaseException as error:
            self._was_close_cut_short = self._ending is None  # Then even an Ended is the handler's.
            if self._was_close_cut_short or not isinstance(error, Ended) or error.code != "closed":
                raise
        finally:
            self.abandon()
        if was_open and self._is_durable and self._is_stopped and self._awaits_answers:
            self._was_close_cut_short = True
            raise Ended("unavailable", "a change may not have been made, since events before it were unconfirmed: flush first")
        refusal, self._refusal_while_closing = self._refusal_while_closing, None
        if refusal:
            raise refusal

    @property
    def _is_worth_closing(self) -> bool:
        """Whether it should be closed after an exception, which that delays, and not just be abandoned."""
        return not self._is_durable or self.broker is not None
