# A session without filters was ended for room

**How it showed.** A session removed its only filter, and its client then stopped reading. It was ended to make room.

**Cause.** An open session keeps its offsets, in case it subscribes again, and so it held the stream back like any other.

**Fix.** When room is short such a session is redirected, in both modes of `when_full`. It opens again from the present.

**Test.** `Retention.EndsNoOpenSessionThatHasNoFilters...`.

**Cost.** Its client opens the session once more.

**Found by** the independent review of `6f17164`.
