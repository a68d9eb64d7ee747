"""The Python client of Weir. These classes block; those in `weir.aio` are the same for asyncio."""

from ._blocking import Publisher, Session, delete_session
from ._values import (Answer, CaughtUp, Cluster, Ended, Event, GapFilters, Incomplete, Left, Receipt, Refused, Replay, Snapshot,
                      SnapshotEnd, Undecodable, Value, WeirError, quote)

__all__ = ["Answer", "CaughtUp", "Cluster", "Ended", "Event", "GapFilters", "Incomplete", "Left", "Publisher", "Receipt", "Refused",
           "Replay", "Session", "Snapshot", "SnapshotEnd", "Undecodable", "Value", "WeirError", "delete_session", "quote"]
