"""Turns the values that applications hold into the four kinds that an event has."""

import operator
from collections.abc import Iterator, Mapping
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import SupportsIndex, Union

from ._values import Value

Attributes = Mapping[str, Union[Value, Decimal, datetime, None, "Attributes"]]

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


def flattened(attributes: Attributes, prefix: str = "") -> Iterator[tuple[str, Value]]:
    for name, value in attributes.items():
        if isinstance(value, Mapping):
            yield from flattened(value, f"{prefix}{name}.")
        elif value is not None:
            yield prefix + name, _converted(prefix + name, value)


def _converted(name: str, value: object) -> Value:
    if isinstance(value, (str, bool, float)):
        return value
    if isinstance(value, Decimal):
        if Decimal(repr(float(value))) != value:
            raise ValueError(f"{name!r} is {value}, which a float cannot keep; round it, or publish a scaled int")
        return float(value)
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"{name!r} is a datetime without a time zone")
        value = (value - _EPOCH) // timedelta(microseconds=1) * 1000 + getattr(value, "nanosecond", 0)  # pandas has those.
    if not isinstance(value, SupportsIndex):
        raise TypeError(f"{name!r} is a {type(value).__name__}, not a str, int, float, bool, Decimal, datetime, mapping or None")
    if not -2**63 <= (integer := operator.index(value)) < 2**63:
        raise OverflowError(f"{name!r} does not fit a 64-bit integer")
    return integer
