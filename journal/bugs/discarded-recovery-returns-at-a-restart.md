# A recovery that had been abandoned and discarded came back at a restart

**How it showed.** `weir recover --empty` was begun on a broker that crashed before it had told etcd. The holders returned, that broker
discarded its copy, and it later became the backup. When both holders then restarted, the stream never came back, and a session got none of
its 100 events. In the simulator the broker also took all its history for trimmed, so that one more failure lost it. That needed no restart if
the log had meanwhile been recovered from an intact copy, and the broker was invited before it had been told to discard its own.

**Cause.** Discarding a copy writes nothing to the journal. A restart took the highest marks of what is saved and trimmed from all the log's
records, and those of the abandoned recovery lie a thousand epochs ahead. The fix for
[an abandoned recovery](abandoned-recovery-misleads-the-next.md) had let such a broker hold the log. It also knew an abandoned recovery
only while its epoch was far beyond the placement's.

**Fix.** Within one copy neither mark ever goes back. So a restart forgets the earlier records when a later one's saved mark is hundreds of
epochs lower, and a later snapshot overrides the trimmed mark of a recovery. A copy that is nothing but such a mark never passes it on, and is
discarded when a broker that is no holder accepts an invitation. The first of these rules [had to be narrowed](upgrade-forgets-a-copy-in-use.md).

**Test.** `AnAbandonedRecovery.DoesNotComeBack*` and `AnAbandonedRecovery.DoesNotTrimALogThatHasSincePassedItsEpoch`.

**Cost.** None in formats or speed.

**Found by** a reviewer of the fix for an abandoned recovery, by reading. The simulator and real processes then showed it.
