# Damage to an idle log's last entry passed for a torn write

**How it showed.** A stream had been idle for some time when both holders stopped. Its last entry was damaged on both, or on one while
the other's disk was lost. The log went on without that entry, `weir status` exited 0, and a session silently missed acknowledged events.

**Cause.** Only later records say that an entry was saved. An idle log has none, and its backup was not even told.

**Fix.** The primary tells its backup what is saved once a heartbeat. A holder whose head has not moved for a heartbeat writes a small record
that says so. After such damage the log therefore waits, as it does for any saved entry that no copy has.

**Test.** `TheLastEntry.*`.

**Cost.** Each holder flushes one more small record when a log falls idle, and the primary sends one more probe. A busy log writes nothing more.

**What failed.** The record follows the acknowledgement by up to three heartbeats, and the fault remains for holders that stop within that time.
To close the gap, every acknowledgement would have to wait for a second round of flushes.
