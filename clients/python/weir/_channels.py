"""What the blocking and asyncio classes share. A method that would have to wait returns None or False instead."""

import logging
import os
from collections import deque
from collections.abc import Mapping
from typing import Any, Generic, TypeVar, get_args

from . import _native
from ._values import Answer, Cluster, Ended, Event, Op, Receipt, Refused, Value

OPS: tuple[Op, ...] = get_args(Op)
MOST_UNANSWERED_CHANGES = 65_536
PROBE = 1  # The tag of the first half of `ensure`.
LOCAL_SERVERS = "127.1.0.1:7400,127.0.0.1:7400"  # The first broker of `weir up`, and a broker with no settings.

log = logging.getLogger("weir")
Native = TypeVar("Native", _native.Publisher, _native.Session)


def connection_args(cluster: Cluster | str) -> tuple[list[str], str, str]:
    if isinstance(cluster, str):
        cluster = Cluster(cluster)
    servers = cluster.servers or os.environ.get("WEIR_SERVER") or LOCAL_SERVERS
    return servers.split(",") if isinstance(servers, str) else list(servers), cluster.credential, os.fspath(cluster.ca)


class Channel(Generic[Native]):
    def __init__(self, native: Native) -> None:
        self._held: Native | None = native
        self._ending: tuple[str, str] | None = None
        self._is_closing = False
        self.name: str = native.name()
        self.broker: str | None = None
        """The broker in use, as last heard. Failing over needs nothing from the application."""

    def abandon(self) -> None:
        """Disconnects at once, as a crash would."""
        self._ending = self._ending or ("closed", "it was abandoned")
        self._held = None

    @property
    def _native(self) -> Native:
        if self._ending is not None or self._held is None:
            raise Ended(*self._ending or ("closed", "it is closed"))
        return self._held

    def _check_open(self) -> None:
        if self._is_closing:
            raise Ended("closed", "it is closed")

    def _note(self, notification: tuple[Any, ...]) -> None:
        if notification[0] == "ended":
            self._ending = notification[1]
            return
        _, connected, broker, reason = notification
        self.broker = broker if connected else None
        log.info("%s is %s", self.name, f"connected to {broker}" if connected else f"not connected: {reason}")


class PublisherChannel(Channel[_native.Publisher]):
    def __init__(self, cluster: Cluster | str = "", name: str = "", *, advertisement: str = "") -> None:
        """A later publisher with the same name fences this one out. Without a name, one is generated.

        `advertisement` is a filter that all its events satisfy: others are refused.
        """
        super().__init__(_native.Publisher(*connection_args(cluster), name, advertisement))
        self._unanswered: deque[Receipt] = deque()
        self._refusal: Refused | None = None

    def _collect(self) -> bool:
        """Handles the queued notifications, and returns whether there were any."""
        notifications = self._held.take() if self._held else []
        for notification in notifications:
            if notification[0] != "published":
                self._note(notification)
            elif notification[1] is None:
                self._unanswered.popleft().id = notification[2]
            else:
                self._unanswered.popleft().error = refusal = Refused(*notification[1])
                self._refusal = self._refusal or refusal
        return bool(notifications)

    def _try_publish(self, attributes: Mapping[str, Value], payload: bytes | str) -> Receipt | None:
        self._check_open()
        self._collect()
        if not self._native.try_publish(attributes if isinstance(attributes, dict) else dict(attributes), payload):
            return None
        self._unanswered.append(Receipt())
        return self._unanswered[-1]

    def _last_receipt(self) -> Receipt | None:
        return self._unanswered[-1] if self._unanswered else None

    def _is_answered(self, receipt: Receipt | None) -> bool:
        self._collect()
        if receipt is None or receipt.done:
            return True
        if self._ending is not None:
            raise Ended(*self._ending)
        return False

    def _outcome(self, receipt: Receipt) -> str:
        if receipt.error is self._refusal:
            self._refusal = None
        if receipt.error is not None:
            raise receipt.error
        assert receipt.id is not None
        return receipt.id

    def _raise_refusal(self) -> None:
        refusal, self._refusal = self._refusal, None
        if refusal is not None:
            raise refusal


class SessionChannel(Channel[_native.Session]):
    def __init__(self, cluster: Cluster | str = "", name: str = "") -> None:
        """A session with a name outlives the process, with its subscriptions and the events it has yet to receive.

        One without is deleted when it is closed.
        """
        super().__init__(_native.Session(*connection_args(cluster), name))
        self._is_durable = bool(name)
        self._notifications: deque[tuple[Any, ...]] = deque()
        self._unanswered: deque[None] = deque()  # Only its length matters, and any thread may add to it.
        self._probe_refusal: tuple[str, str] | None = None

    def subscribe(self, id: int, filter: str) -> None:
        """Like the other changes this only queues the request. Its `Answer` comes among the events."""
        self._change("subscribe", id, filter)

    def modify(self, id: int, filter: str) -> None:
        """Swaps the filter with no gap and no overlap."""
        self._change("modify", id, filter)

    def unsubscribe(self, id: int) -> None:
        self._change("unsubscribe", id, "")

    def ensure(self, id: int, filter: str) -> None:
        """Subscribes, or modifies if a resumed session has that id already. Its one `Answer` says "modify"."""
        self._change("modify", id, filter, probing=True)

    def _change(self, op: Op, id: int, filter: str, probing: bool = False) -> None:
        self._check_open()
        if len(self._unanswered) >= MOST_UNANSWERED_CHANGES:  # Waiting would be no use: answers come by reading.
            raise Refused("quota_exceeded", "too many changes are unanswered: read the session")
        if probing:
            self._native.try_change(OPS.index("subscribe"), id, filter, PROBE)
        self._unanswered.append(None)
        try:
            self._native.try_change(OPS.index(op), id, filter, 0)  # If the session has ended, reading will say so.
        except Exception:
            self._unanswered.pop()
            raise

    def _poll(self) -> Event | Answer | None:
        """Confirms checkpoints on the way, since asking for more means that every earlier event has been handled."""
        while True:
            native = self._native
            if not self._notifications:
                self._notifications.extend(native.take())
            if not self._notifications:
                return None
            notification = self._notifications.popleft()
            if notification[0] == "event":
                return Event(*notification[1:])
            if notification[0] == "checkpoint":
                native.confirm(notification[1])
            elif notification[0] != "changed":
                self._note(notification)
            elif notification[2] == PROBE:
                error = notification[1]
                self._probe_refusal = error if error and error[0] != "duplicate_subscription" else None
            else:
                refusal = notification[1] and (self._probe_refusal or notification[1])
                self._probe_refusal = None
                self._unanswered.pop()
                return Answer(OPS[notification[3]], notification[4], refusal and Refused(*refusal))

    def _begin_closing(self, erase: bool) -> None:
        self._is_closing = True
        if self._ending is None and self._held:
            if erase:
                self._held.erase()
            else:
                self._held.close()


def event_of(item: Event | Answer) -> Event | None:
    """For callers that read only events. Returns None for a change that succeeded, and raises if it was refused."""
    if isinstance(item, Event):
        return item
    if item.error is not None:
        raise item.error
    return None
