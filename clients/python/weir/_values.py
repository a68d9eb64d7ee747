"""What an application gives the client, and what it gets back."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Any, Literal

Value = str | int | float | bool
ValueOrList = Value | Any  # With `list` in place of `Any`, a program that expects no array would have to rule one out to pass its type check.
Op = Literal["subscribe", "modify", "unsubscribe"]
OpenMode = Literal["either", "create", "resume"]
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


@dataclass(frozen=True)
class Cluster:
    """How to reach a cluster. What is left empty is taken from WEIR_SERVER, WEIR_CREDENTIAL and WEIR_CA."""

    servers: str | Sequence[str] = ""
    """HOST:PORT of one or more brokers, best first, as a list or with commas. Others are learned from them."""
    credential: str = field(default="", repr=False)
    ca: str | os.PathLike[str] = ""
    """The PEM file of the CA that signed the brokers' certificates. If it is given, all connections use TLS."""


class WeirError(Exception):
    """`code` is one of the stable names in weir/error.h, such as "invalid_filter"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code, self.message = code, message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Refused(WeirError):
    """One request had no effect, and never will. The publisher or session goes on."""


class Incomplete(WeirError):
    """A change is in force, but its snapshot may lack some values. The session goes on."""


class Ended(WeirError):
    """The publisher or session is over. Each request still without an answer may or may not have taken effect."""


class Undecodable(str):
    """A string that is not UTF-8. It reads with U+FFFD for the other bytes, and is published again exactly as it came."""

    raw: bytes


@dataclass(slots=True)
class Event:
    """A delivered event. It comes once however many of the session's filters accept it, and lists those that do."""

    publisher: str
    number: int
    attributes: dict[str, ValueOrList]
    payload: bytes
    subscriptions: tuple[int, ...]
    time_ns: int = 0

    @property
    def time(self) -> datetime:
        """When its stream saved it."""
        return EPOCH + timedelta(microseconds=self.time_ns // 1000)

    @property
    def id(self) -> str:
        return f"{self.publisher}:{self.number}"

    def __getitem__(self, name: str) -> ValueOrList:
        return self.attributes[name]


class Snapshot(Event):
    """A key's last value. These follow the `Answer` of a change that asked for a snapshot."""

    __slots__ = ()


class Left(Event):
    """That event has taken its key out of those subscriptions, or deleted it. The attributes are only the key's."""

    __slots__ = ()


@dataclass(frozen=True)
class Replay:
    """Where in the past a new session begins, and its filters by their ids."""

    start: datetime | str
    """A time with a zone, or an event's ID."""
    filters: Mapping[int, str]
    leaves: bool = False

    def _arguments(self) -> tuple[int, str, int, int]:
        if isinstance(self.start, datetime):
            if self.start.utcoffset() is None:
                raise ValueError("the start of a replay needs a time zone")
            return min(max((self.start - EPOCH) // timedelta(microseconds=1) * 1000, 0), 2**63 - 1), "", 0, len(self.filters)
        publisher, _, number = self.start.rpartition(":")
        if not publisher or not number.isdecimal():
            raise ValueError("an event's ID is NAME:NUMBER")
        return 0, publisher, int(number), len(self.filters)


@dataclass(frozen=True, slots=True)
class GapFilters:
    """All the filters with which a session goes on after `data_lost`, by their ids. They replace the stored ones from the gap on."""

    filters: Mapping[int, str]
    snapshot: bool = False
    leaves: bool = False

    def __post_init__(self) -> None:
        if not self.filters:
            raise ValueError("give at least one filter")


@dataclass(frozen=True, slots=True)
class Answer:
    """The outcome of a change. Without an `error`, it marks the point among the events where that takes effect."""

    op: Op
    id: int
    error: Refused | Incomplete | None


class SnapshotEnd(Answer):
    """Follows the last `Snapshot` of a change.

    With an `error`, the change is in force, but some values may be missing or old.
    """

    __slots__ = ()


@dataclass(frozen=True, slots=True)
class CaughtUp:
    """Follows the last of the events that the session had missed, or was replaying. It comes once."""


@dataclass(slots=True, weakref_slot=True)
class Receipt:
    """What has become of a published event, as far as its publisher had heard when it was last used."""

    id: str | None = None
    """Set once the event is saved. It is empty for a duplicate."""
    error: Refused | None = None

    @property
    def duplicate(self) -> bool:
        """The publisher's name had got beyond the event's sequence number, so it was not published again."""
        return self.id == ""

    @property
    def done(self) -> bool:
        return self.id is not None or self.error is not None


def quote(text: str) -> str:
    """Returns the text as a string literal for use in a filter."""
    return "'" + text.replace("'", "''") + "'"
