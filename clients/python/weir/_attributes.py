"""Turns the values that applications hold into the kinds that an event has."""

import operator
import sys
from collections.abc import Iterator, Mapping, Sequence
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from numbers import Integral
from typing import Union

from ._values import Undecodable, Value, ValueOrList

Attributes = Mapping[str, Union[Value, Sequence[object], Decimal, datetime, None, "Attributes"]]

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_MOST_DEPTH = 16


def flattened(attributes: Attributes, prefix: str = "") -> Iterator[tuple[str, ValueOrList]]:
    for name, value in attributes.items():
        if isinstance(value, Mapping):
            yield from flattened(value, _joined(prefix, name if isinstance(name, str) else str(name), "."))
        elif value is not None:
            yield _joined(prefix, name), _converted(prefix + name, value)


def _joined(*parts: str) -> str:
    if Undecodable not in map(type, parts):
        return "".join(parts)
    name = Undecodable("".join(parts))
    name.raw = b"".join(part.raw if isinstance(part, Undecodable) else part.encode() for part in parts)
    return name


def _element(name: str, value: object, depth: int) -> object:
    if isinstance(value, (list, tuple, Mapping)) and depth > _MOST_DEPTH:
        raise ValueError(f"{name!r} is nested too deeply")
    if isinstance(value, Mapping):
        if not all(isinstance(key, str) for key in value):
            raise TypeError(f"{name!r} has a key that is not a str")
        return {key: _element(f"{name}.{key}", inner, depth + 1) for key, inner in value.items()}
    return None if value is None else _converted(name, value, depth)


def _converted(name: str, value: object, depth: int = 1) -> ValueOrList:
    if isinstance(value, (list, tuple)):
        return [_element(f"{name}[{position}]", inner, depth + 1) for position, inner in enumerate(value)]
    if isinstance(value, (str, bool, float)):
        return value
    if (numpy := sys.modules.get("numpy")) and isinstance(value, numpy.bool_):
        return bool(value)
    if isinstance(value, Decimal):
        # A float's shortest spelling is not its value, and integers are compared with its value.
        if Decimal(repr(real := float(value))) != value or (abs(real) >= 2**53 and real != value):
            raise ValueError(f"{name!r} is {value}, which a float cannot keep; round it, or publish a scaled int")
        return real
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"{name!r} is a datetime without a time zone")
        value = (value - _EPOCH) // timedelta(microseconds=1) * 1000 + getattr(value, "nanosecond", 0)  # pandas has those.
    # An array of one boolean may have __index__ too, and NumPy calls its durations integral.
    if not isinstance(value, Integral) or not hasattr(value, "__index__"):
        raise TypeError(f"{name!r} is a {type(value).__name__}, not a str, int, float, bool, Decimal, datetime, list, tuple, mapping or None")
    if not -2**63 <= (integer := operator.index(value)) < 2**63:
        raise OverflowError(f"{name!r} does not fit a 64-bit integer")
    return integer
