"""Publishers and sessions whose calls wait. Timeouts are in seconds, and raise TimeoutError."""

import math
import select
import time
from collections.abc import Callable
from contextlib import suppress
from types import TracebackType
from typing import Any, Self, TypeVar, cast

from ._attributes import Attributes
from ._channels import Channel, PublisherChannel, Request, SessionChannel, deletion
from ._values import Answer, CaughtUp, Cluster, Ended, Event, Receipt, Refused

T = TypeVar("T")
Handler = Callable[[Event], object]
CLEANUP_TIMEOUT_SECONDS = 2
EXIT_TIMEOUT_SECONDS = 5
# A signal handler that uses the channel may take the notification that was to end a wait, so no one poll lasts for long.
LONGEST_POLL_SECONDS = 0.25


def _deadline(timeout: float | None) -> float | None:
    return None if timeout is None else time.monotonic() + timeout


def _wait(channel: Channel[Any] | Request, attempt: Callable[[], T | None], deadline: float | None) -> T:
    while not (outcome := attempt()):
        poller = select.poll()
        poller.register(channel._native.fileno(), select.POLLIN)
        left = math.inf if deadline is None else max(0, deadline - time.monotonic())
        if not poller.poll(min(left, LONGEST_POLL_SECONDS) * 1000) and left == 0:
            raise TimeoutError(f"{channel.name} is still waiting")
    return outcome


def delete_session(cluster: Cluster | str, name: str, *, timeout: float = 10) -> None:
    """Deletes a session, even one that has expired, and ends it for any process that has it open."""
    with deletion(cluster, name) as request:
        _wait(request, request.is_answered, _deadline(timeout))


class Publisher(PublisherChannel):
    """A named source of events, which every subscriber sees in the order published. For one thread at a time."""

    def publish(self, attributes: Attributes, payload: bytes | str = b"", *,
                timeout: float | None = None) -> Receipt:
        """Queues an event. It waits only if very many are unanswered."""
        return _wait(self, lambda: self._try_publish(attributes, payload), _deadline(timeout))

    def wait_for_name(self, *, timeout: float | None = None) -> int | None:
        """Waits until this process has been given the name, and returns `last_sequence`."""
        _wait(self, self._has_name, _deadline(timeout))
        return self.last_sequence

    def wait(self, receipt: Receipt, *, timeout: float | None = None) -> str:
        """Waits until that event is saved and returns its ID, which is empty for a duplicate, or raises `Refused`."""
        _wait(self, lambda: self._is_answered(receipt), _deadline(timeout))
        return self._outcome(receipt)

    def flush(self, *, timeout: float | None = None) -> None:
        """Waits until every event is answered. Raises the first refusal since the last flush that `wait` has not."""
        count, untold = self._requests, self._refusals.untold
        _wait(self, lambda: self._has_answers(count), _deadline(timeout))
        self._refusals.raise_first(count, untold)

    def close(self, *, timeout: float | None = None) -> None:
        """Flushes, and then disconnects even if that raised. If that left an outcome untold, a later call raises too."""
        deadline = _deadline(timeout)
        self._begin_closing()
        try:
            if self._held:
                self.flush(timeout=timeout)
                _wait(self, self._has_closed, deadline)
        except Refused:
            _wait(self, self._has_closed, deadline)
            raise
        finally:
            self._finish_closing()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        if error is None:
            return self.close()
        with self._leaving(error) as should_close:
            if should_close:
                self.close(timeout=EXIT_TIMEOUT_SECONDS)


class Session(SessionChannel):
    """Subscriptions, and one ordered stream of their events and of the answers to changes.

    An event is confirmed by asking for the next, by its handler returning, or by `confirm`, and never by closing. Only then
    can the brokers forget it. One thread reads; one other at a time may make changes.
    """

    def receive(self, *, timeout: float | None = None) -> Event | Answer | CaughtUp:
        self._peeked = None  # The last event is confirmed, even if this is interrupted before it looks for the next.
        if self._skipped_marks:
            return self._take_skipped_mark()
        return self._take(self._await_item(_deadline(timeout)))

    def next_event(self, *, timeout: float | None = None) -> Event:
        """Skips answers, but raises `Refused` for a change that was refused. Reading can go on after that."""
        self._peeked = None
        return self._take(_wait(self, self._peek_event, _deadline(timeout)))

    def next_events(self, most: int = 1000, *, timeout: float | None = None) -> list[Event]:
        """Like `next_event`, and faster. It waits for one event, and returns it with some that have come after it."""
        self._peeked = None
        return self._take(_wait(self, lambda: self._peek_events(most), _deadline(timeout)))

    def subscriptions(self, *, timeout: float = 10) -> dict[int, str]:
        """The filters that the brokers hold for it, by id. Changes that are unanswered may or may not show."""
        with self._list() as request:
            _wait(request, request.is_answered, _deadline(timeout))
        return request.filters

    def flush(self, handle: Handler, *, timeout: float | None = None) -> None:
        """Waits until it is open and all changes are answered, giving `handle` the events that come first. Raises as `next_event`.

        Waiting for an answer is reading on, and so confirms the event that was taken last.
        """
        deadline = _deadline(timeout)
        _wait(self, self._has_opened, deadline)
        while self._awaits_answers:
            if isinstance(item := self._await_item(deadline), (Answer, CaughtUp)):
                self._take_answer(item, keeps_ends=True)
            else:
                self._give(handle, item, deadline)

    def close(self, handle: Handler | None = None, *, timeout: float | None = None) -> None:
        """Gives `handle` the events still in flight, and waits until the brokers have stored what has been confirmed.

        Without `handle`, the next process gets those events. So it does if the event that was taken last is not confirmed:
        `handle` is then not called.
        """
        deadline, has_handler = _deadline(timeout), handle is not None
        with self._closing(has_handler):
            while self._ending is None:
                event = _wait(self, lambda: self._peek_event_while_closing(has_handler), deadline)
                self._give(cast(Handler, handle), event, deadline)

    def _await_item(self, deadline: float | None) -> Event | Answer | CaughtUp:
        return cast("Event | Answer | CaughtUp", _wait(self, self._peek, deadline))

    def _give(self, handle: Handler, event: Event, deadline: float | None) -> None:
        try:
            # After a plain call of a built-in, such as list.append, a signal would make it seem to have failed.
            for _ in map(handle, [self._take(event)]):
                break
            else:
                raise RuntimeError("the handler raised StopIteration")
        except BaseException:
            self._put_back(event)
            raise
        if self._peeked is event:
            self._peeked = None
        if deadline is not None and time.monotonic() > deadline:
            raise TimeoutError(f"{self.name} is still waiting")

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        self._peeked = None
        try:
            return self.next_event()
        except Ended as ending:
            if ending.code == "closed":
                raise StopIteration from None
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        """After an exception the current event may not have been handled, so nothing more is confirmed."""
        if error is None:
            return self.close()
        if self._is_worth_closing:
            with suppress(Exception):
                self.close(timeout=CLEANUP_TIMEOUT_SECONDS)
        self.abandon()
