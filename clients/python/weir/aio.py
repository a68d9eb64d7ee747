"""Publishers and sessions for asyncio, with the same meaning as those in `weir`.

For a timeout use `asyncio.timeout`: a call that is cancelled while it waits loses nothing.
"""

import asyncio
import inspect
from collections.abc import Callable, Mapping
from contextlib import suppress
from types import TracebackType
from typing import Self, TypeVar

from . import _blocking, _native
from ._blocking import CLEANUP_TIMEOUT_SECONDS, Handler
from ._channels import Channel, Native, PublisherChannel, SessionChannel, event_of
from ._values import Answer, Cluster, Ended, Event, Receipt, Value

__all__ = ["Publisher", "Session", "delete_session"]

T = TypeVar("T")
_CALLS_PER_TURN = 64


class _Waiters:
    """Lets any number of tasks wait for notifications on one channel."""

    def __init__(self) -> None:
        self._futures: set[asyncio.Future[None]] = set()
        self._watched: tuple[asyncio.AbstractEventLoop, _native.Channel] | None = None
        self._calls = 0

    async def until(self, channel: Channel[Native], attempt: Callable[[], T | None]) -> T:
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


async def _give(handle: Handler, event: Event) -> None:
    if inspect.isawaitable(outcome := handle(event)):
        await outcome


async def delete_session(cluster: Cluster | str, name: str, *, timeout: float = 10) -> None:
    await asyncio.to_thread(_blocking.delete_session, cluster, name, timeout=timeout)


class Publisher(PublisherChannel):
    """See `weir.Publisher`. Any number of tasks on one loop may share it."""

    def __init__(self, cluster: Cluster | str = "", name: str = "", *, advertisement: str = "") -> None:
        super().__init__(cluster, name, advertisement=advertisement)
        self._waiters = _Waiters()

    async def publish(self, attributes: Mapping[str, Value], payload: bytes | str = b"") -> Receipt:
        return await self._waiters.until(self, lambda: self._try_publish(attributes, payload))

    async def wait(self, receipt: Receipt) -> str:
        await self._waiters.until(self, lambda: self._is_answered(receipt))
        return self._outcome(receipt)

    async def flush(self) -> None:
        last = self._last_receipt()
        await self._waiters.until(self, lambda: self._is_answered(last))
        self._raise_refusal()

    async def close(self) -> None:
        self._is_closing = True
        try:
            if self._held:
                await self.flush()
        finally:
            self.abandon()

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
        if error:
            self.abandon()
        else:
            await self.close()


class Session(SessionChannel):
    """See `weir.Session`. One task reads or closes it, and any may make changes. A `handle` may be a coroutine."""

    def __init__(self, cluster: Cluster | str = "", name: str = "") -> None:
        super().__init__(cluster, name)
        self._waiters = _Waiters()

    async def receive(self) -> Event | Answer:
        return await self._waiters.until(self, self._poll)

    async def next_event(self) -> Event:
        while not (event := event_of(await self.receive())):
            pass
        return event

    async def flush(self, handle: Handler) -> None:
        while self._unanswered:
            if event := event_of(await self.receive()):
                await _give(handle, event)

    def abandon(self) -> None:
        self._waiters.wake_all()
        super().abandon()

    async def close(self, handle: Handler | None = None) -> None:
        erase = not self._is_durable and handle is None
        self._begin_closing(erase)
        try:
            while self._ending is None:
                event = event_of(await self.receive())
                if event and handle:
                    await _give(handle, event)
                elif event and not erase:
                    break
        except Ended as ending:
            if ending.code != "closed":
                raise
        finally:
            self.abandon()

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
        if not self._is_durable:
            with suppress(Exception):
                await asyncio.wait_for(self.close(), CLEANUP_TIMEOUT_SECONDS)
        self.abandon()
