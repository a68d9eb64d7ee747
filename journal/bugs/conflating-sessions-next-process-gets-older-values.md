# A conflating session's next process got older values

**How it showed.** A process got a key's values 1 and 3,000, and ended without confirming the last. The next got a value from between them, which no process had had.

**Cause.** The next process is replayed from the last confirmed checkpoint, and its queue was flushed after the replay's first batch.

**Fix.** A stream's updates stay queued until its replay has reached the point at which the process opened the session. No earlier process can have had anything later. It
is for each stream, so that one which is out of reach holds up no other. A close leaves such updates to the next process.

**Test.** `Conflating.TheNextProcessGetsNoValueThatTheLastWasSpared` and `.NorDoesOneThatClosesWhileItCatchesUp`. The simulator's check of order no longer excuses
conflating sessions.

**Cost.** A conflating process that resumes gets its first events only when it has caught up, or when its queue is full.

**What is still open.** If the last process left more than 32 MiB unconfirmed, the next one's queue overflows first, and may let an older value through (`conflation_overflowed`). The check excuses
only that process. `Conflating.AQueueThatOverflowsStillLetsAnOlderValueThrough` shows it. A queue without a limit would let one session take a broker's memory, and a second pass over the backlog for each
32 MiB would take quadratic time. A next process that does not conflate is owed every event since the last confirmation, and gets them.

**Found by** an independent test of keys and replay.
