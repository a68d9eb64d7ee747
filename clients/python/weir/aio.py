"""Publishers and sessions for asyncio, with the same meaning as those in `weir`.

For a timeout use `asyncio.timeout`: a call that is cancelled while it waits loses nothing. The exception is
`close`, which disconnects however it ends.
"""

import asyncio
import inspect
from collections.abc import Callable, Coroutine, Mapping
from contextlib import suppress
from types import TracebackType
from typing import Any, Self, TypeVar, cast

from . import _blocking, _native
from ._blocking import CLEANUP_TIMEOUT_SECONDS, Handler
from ._channels import Channel, Item, Native, PublisherChannel, Reader, SessionChannel, log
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


async def delete_session(cluster: Cluster | str, name: str, *, timeout: float = 10) -> None:
    await asyncio.to_thread(_blocking.delete_session, cluster, name, timeout=timeout)


class Publisher(PublisherChannel):
    """See `weir.Publisher`. Any number of tasks on one loop may share it, and their calls take effect in the order made."""

    def __init__(self, cluster: Cluster | str = "", name: str = "", *, advertisement: str = "") -> None:
        super().__init__(cluster, name, advertisement=advertisement)
        self._waiters = _Waiters()
        self._queue: tuple[asyncio.AbstractEventLoop, asyncio.Lock] | None = None

    def _turn(self) -> asyncio.Lock:
        """A call holds this while it waits, so that later ones cannot overtake it. The lock is first come, first served."""
        loop = asyncio.get_running_loop()
        if self._queue is None or self._queue[0] is not loop:
            self._queue = loop, asyncio.Lock()
        return self._queue[1]

    async def publish(self, attributes: Mapping[str, Value], payload: bytes | str = b"") -> Receipt:
        async with self._turn():
            return await self._waiters.until(self, lambda: self._try_publish(attributes, payload))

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
                self._check_no_close_was_cut_short()  # Perhaps while this one waited for its turn.
                self._is_closing = True
            if self._held:
                await self.flush()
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
        if error:
            self.abandon()
        else:
            await self.close()


def _calling_task() -> asyncio.Task[Any] | None:
    try:
        return asyncio.current_task()
    except RuntimeError:  # No loop is running on this thread.
        return None


class _ReadingTask(Reader):
    def __init__(self) -> None:
        super().__init__()
        self._task = asyncio.current_task()
        self._cancellations: dict[asyncio.Task[Any], int] = {}
        self.watch(self._task)

    def watch(self, task: asyncio.Task[Any] | None) -> None:
        """If that task is cancelled or raises from now on, the event's handling has failed."""
        if task:
            self._cancellations[task] = task.cancelling()

    def is_the_caller(self) -> bool:
        return self._task is asyncio.current_task()

    def has_failed(self) -> bool:
        for task, cancellations in self._cancellations.items():
            if task.cancelled() or task.cancelling() > cancellations:
                return True
            if task.done() and (error := task.exception()):  # Having been asked for it, asyncio will not log it.
                log.warning("%s failed while it was handling an event", task.get_name(), exc_info=error)
                return True
        return super().has_failed()


class Session(SessionChannel):
    """See `weir.Session`. One task reads or closes it, and any may make changes. A `handle` may be a coroutine."""

    _reader_type = _ReadingTask

    def __init__(self, cluster: Cluster | str = "", name: str = "") -> None:
        super().__init__(cluster, name)
        self._waiters = _Waiters()

    def receive(self) -> Coroutine[Any, Any, Event | Answer]:
        return self._read(self._peek, _calling_task())

    def next_event(self) -> Coroutine[Any, Any, Event]:
        return self._read(self._peek_event, _calling_task())

    async def _read(self, peek: Callable[[], Item | None], caller: asyncio.Task[Any] | None) -> Item:
        """`asyncio.wait_for` runs this in a task of its own, but it is `caller` that will handle the event."""
        self._reader = None  # The last event is handled, even if this is cancelled before it looks for the next.
        item = await self._waiters.until(self, peek)
        if isinstance(self._reader, _ReadingTask):
            self._reader.watch(caller)
        return self._take(item)

    async def flush(self, handle: Handler) -> None:
        while self._awaits_answers:
            if isinstance(item := await self._await_item(), Answer):
                self._take_answer(item)
            else:
                await self._give(handle, item)

    async def _await_item(self) -> Event | Answer:
        return cast("Event | Answer", await self._waiters.until(self, self._peek))

    async def _give(self, handle: Handler, event: Event) -> None:
        try:
            if inspect.isawaitable(outcome := handle(self._take(event))):
                await outcome
        except BaseException:
            self._put_back(event)
            raise
        self._reader = None

    def abandon(self) -> None:
        self._waiters.wake_all()
        super().abandon()

    async def close(self, handle: Handler | None = None) -> None:
        erase = not self._is_durable and handle is None
        self._begin_closing(erase, handle is not None)
        try:
            while self._ending is None:
                event = await self._waiters.until(self, self._peek_event_while_closing)
                if handle:
                    await self._give(handle, event)
                elif erase:
                    self._take(event)
                else:
                    self._check_changes_are_answered()
                    break
        except BaseException as error:
            self._was_close_cut_short = self._ending is None  # Then even an Ended is the handler's.
            if self._was_close_cut_short or not isinstance(error, Ended) or error.code != "closed":
                raise
        finally:
            self.abandon()
        self._raise_refusal_while_closing()

    def __aiter__(self) -> Self:
        return self

    def __anext__(self) -> Coroutine[Any, Any, Event]:
        return self._read_or_stop(_calling_task())

    async def _read_or_stop(self, caller: asyncio.Task[Any] | None) -> Event:
        try:
            return await self._read(self._peek_event, caller)
        except Ended as ending:
            if ending.code == "closed":
                raise StopAsyncIteration from None
            raise

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        if error is None:
            self._note_clean_exit()
            return await self.close()
        if not self._is_durable:
            with suppress(Exception):
                await asyncio.wait_for(self.close(), CLEANUP_TIMEOUT_SECONDS)
        self.abandon()
