"""Publishers and sessions for asyncio, with the same meaning as those in `weir`.

For a timeout use `asyncio.timeout`: a call that is cancelled while it waits loses nothing. The exception is
`close`, which disconnects however it ends.
"""

import asyncio
import inspect
from collections.abc import Callable
from contextlib import suppress
from types import TracebackType
from typing import Any, Self, TypeVar, cast

from . import _native
from ._blocking import CLEANUP_TIMEOUT_SECONDS, EXIT_TIMEOUT_SECONDS, Handler
from ._attributes import Attributes
from ._channels import Channel, PublisherChannel, Request, SessionChannel, deletion
from ._values import Answer, CaughtUp, Cluster, Ended, Event, GapFilters, OpenMode, Receipt, Refused, Replay

__all__ = ["Publisher", "Session", "delete_session"]

T = TypeVar("T")
_CALLS_PER_TURN = 64


class _Waiters:
    """Lets any number of tasks wait for notifications on one channel."""

    def __init__(self) -> None:
        self._futures: set[asyncio.Future[None]] = set()
        self._watched: tuple[asyncio.AbstractEventLoop, _native.Channel | _native.Request] | None = None
        self._calls = 0

    async def until(self, channel: Channel[Any] | Request, attempt: Callable[[], T | None]) -> T:
        self._calls += 1
        if self._calls % _CALLS_PER_TURN == 0:  # Otherwise a task that never has to wait would starve the others.
            await asyncio.sleep(0)
        while not (outcome := attempt()):
            loop = asyncio.get_running_loop()
            if self._watched is None:
                self._watched = loop, channel._native
                loop.add_reader(channel._native.fileno(), self.wake_all)
            self._futures.add(waiter := loop.create_future())
            try:
                await waiter
            finally:
                self._futures.discard(waiter)
                if not self._futures:
                    self.wake_all()
        return outcome

    def wake_all(self) -> None:
        if self._watched is not None:
            (loop, native), self._watched = self._watched, None
            loop.remove_reader(native.fileno())
        for waiter in self._futures:
            if not waiter.done():
                waiter.set_result(None)


def _may_wait_after(error: BaseException) -> bool:
    """A coroutine that is being closed may not."""
    return not isinstance(error, GeneratorExit)


async def _await_answer(request: Request, timeout: float) -> None:
    async with asyncio.timeout(timeout):
        await _Waiters().until(request, request.is_answered)


async def delete_session(cluster: Cluster | str, name: str, *, timeout: float = 10) -> None:
    with deletion(cluster, name) as request:
        await _await_answer(request, timeout)


class Publisher(PublisherChannel):
    """See `weir.Publisher`. Any number of tasks on one loop may share it, and their calls take effect in the order made."""

    def __init__(self, cluster: Cluster | str = "", name: str = "", *, advertisement: str = "", sequence: str = "",
                 standby: bool = False, resume_after: int | None = None, key: str = "", sequence_epoch: int = 0,
                 key_ttl: float = 0) -> None:
        super().__init__(cluster, name, advertisement=advertisement, sequence=sequence, standby=standby, resume_after=resume_after, key=key,
                         sequence_epoch=sequence_epoch, key_ttl=key_ttl)
        self._waiters = _Waiters()
        self._queue: tuple[asyncio.AbstractEventLoop, asyncio.Lock] | None = None

    def _turn(self) -> asyncio.Lock:
        """A call holds this while it waits, so that later ones cannot overtake it. The lock is first come, first served."""
        loop = asyncio.get_running_loop()
        if self._queue is None or self._queue[0] is not loop:
            self._queue = loop, asyncio.Lock()
        return self._queue[1]

    async def publish(self, attributes: Attributes, payload: bytes | str = b"") -> Receipt:
        async with self._turn():
            return await self._waiters.until(self, lambda: self._try_publish(attributes, payload))

    async def wait_for_name(self) -> int | None:
        await self._waiters.until(self, self._has_name)
        return self.last_sequence

    async def wait(self, receipt: Receipt) -> str:
        await self._waiters.until(self, lambda: self._is_answered(receipt))
        return self._outcome(receipt)

    async def flush(self) -> None:
        untold = self._refusals.untold
        async with self._turn():
            count = self._requests
        await asyncio.sleep(0)  # Flushes that were begun together must overlap, even if every answer has come already.
        await self._waiters.until(self, lambda: self._has_answers(count))
        self._refusals.raise_first(count, untold)

    async def close(self) -> None:
        try:
            async with self._turn():
                self._begin_closing()
            if self._held:
                await self.flush()
                await self._waiters.until(self, self._has_closed)
        except Refused:
            await self._waiters.until(self, self._has_closed)
            raise
        finally:
            self._finish_closing()

    def abandon(self) -> None:
        self._waiters.wake_all()
        super().abandon()

    def _collect(self) -> bool:
        if has_notifications := super()._collect():  # Another task may be waiting for one of them.
            self._waiters.wake_all()
        return has_notifications

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        if error is None:
            return await self.close()
        with self._leaving(error) as should_close:
            if should_close and _may_wait_after(error):
                await asyncio.wait_for(self.close(), EXIT_TIMEOUT_SECONDS)


class Session(SessionChannel):
    """See `weir.Session`. One task reads or closes it, and any may make changes. A `handle` may be a coroutine."""

    def __init__(self, cluster: Cluster | str = "", name: str = "", *, mode: OpenMode = "either",
                 accept_gap: bool | GapFilters = False, conflate: float = 0, replay: Replay | None = None,
                 mark_caught_up: bool = False) -> None:
        super().__init__(cluster, name, mode=mode, accept_gap=accept_gap, conflate=conflate, replay=replay, mark_caught_up=mark_caught_up)
        self._waiters = _Waiters()

    async def receive(self) -> Event | Answer | CaughtUp:
        self._peeked = None  # The last event is confirmed, even if this is cancelled before it looks for the next.
        if self._skipped_marks:
            return self._take_skipped_mark()
        return self._take(await self._await_item())

    async def next_event(self) -> Event:
        self._peeked = None
        return self._take(await self._waiters.until(self, self._peek_event))

    async def next_events(self, most: int = 1000) -> list[Event]:
        self._peeked = None
        return self._take(await self._waiters.until(self, lambda: self._peek_events(most)))

    async def subscriptions(self, *, timeout: float = 10) -> dict[int, str]:
        with self._list() as request:
            await _await_answer(request, timeout)
        return request.filters

    async def flush(self, handle: Handler) -> None:
        await self._waiters.until(self, self._has_opened)
        while self._awaits_answers:
            if isinstance(item := await self._await_item(), (Answer, CaughtUp)):
                self._take_answer(item, keeps_ends=True)
            else:
                await self._give(handle, item)

    async def _await_item(self) -> Event | Answer | CaughtUp:
        return cast("Event | Answer | CaughtUp", await self._waiters.until(self, self._peek))

    async def _give(self, handle: Handler, event: Event) -> None:
        try:
            if inspect.isawaitable(outcome := handle(self._take(event))):
                await outcome
        except BaseException:
            self._put_back(event)
            raise
        if self._peeked is event:
            self._peeked = None

    def abandon(self) -> None:
        self._waiters.wake_all()
        super().abandon()

    async def close(self, handle: Handler | None = None) -> None:
        has_handler = handle is not None
        with self._closing(has_handler):
            while self._ending is None:
                event = await self._waiters.until(self, lambda: self._peek_event_while_closing(has_handler))
                await self._give(cast(Handler, handle), event)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        try:
            return await self.next_event()
        except Ended as ending:
            if ending.code == "closed":
                raise StopAsyncIteration from None
            raise

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        if error is None:
            return await self.close()
        if self._is_worth_closing and (_may_wait_after(error) or not self._is_durable):
            with suppress(Exception):
                await asyncio.wait_for(self.close(), CLEANUP_TIMEOUT_SECONDS)
        self.abandon()
