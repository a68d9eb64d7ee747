"""What an application gives the client, and what it gets back."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

Value = str | int | float | bool
Op = Literal["subscribe", "modify", "unsubscribe"]
OpenMode = Literal["either", "create", "resume"]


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


class Ended(WeirError):
    """The publisher or session is over. Each request still without an answer may or may not have taken effect."""


@dataclass(slots=True)
class Event:
    """A delivered event. It comes once however many of the session's filters accept it, and lists those that do."""

    publisher: str
    number: int
    attributes: dict[str, Value]
    payload: bytes
    subscriptions: tuple[int, ...]

    @property
    def id(self) -> str:
        return f"{self.publisher}:{self.number}"

    def __getitem__(self, name: str) -> Value:
        return self.attributes[name]


@dataclass(frozen=True, slots=True)
class Answer:
    """The outcome of a change. Without an `error`, it marks the point among the events where that takes effect."""

    op: Op
    id: int
    error: Refused | None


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
