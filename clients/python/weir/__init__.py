"""The Python client of Weir. These classes block; those in `weir.aio` are the same for asyncio."""

from ._blocking import Publisher, Session, delete_session
from ._values import Answer, Cluster, Ended, Event, Receipt, Refused, Value, WeirError, quote

__all__ = ["Answer", "Cluster", "Ended", "Event", "Publisher", "Receipt", "Refused", "Session", "Value", "WeirError",
           "delete_session", "quote"]
