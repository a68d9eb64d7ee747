# A conflating session's next process got older values

**How it showed.** A process got a key's values 1 and 3,000, and ended without confirming the last. The next got a value from between them, which no process had had.

**Cause.** The next process is replayed from the last confirmed checkpoint, and its queue was flushed after the replay's first batch.

**Fix.** A stream's updates stay queued until its replay has reached the point at which the process opened the session. No earlier process can have had anything later. It
is for each stream, so that one which is out of reach holds up no other. A close leaves such updates to the next process.

**Test.** `Conflating.TheNextProcessGetsNoValueThatTheLastWasSpared` and `.NorDoesOneThatClosesWhileItCatchesUp`. The simulator's check of order no longer excuses
conflating sessions.

**Cost.** A conflating process that resumes gets its first events only when it has caught up, or when its queue is full.

**A full queue.** If the last process left more than 32 MiB unconfirmed, the next one's queue overflowed, and still let an older value through. Its replay now looks ahead for what makes the queued
updates obsolete, sends the rest, and goes back (`Conflating.AQueueThatOverflowsLetsNoOlderValueThrough`). That reads the range once for each 32 MiB of different keys. So the group logs how far a session
had got when its process left, and only the range before that is read again (`.WhatWasPublishedDuringAnAbsenceIsReplayedOnce`). A process that left while far behind still costs its successor those passes.
A pass takes at least 64 KiB. With a queue of three events and a stream a second away, the simulator's seed 185 made too little progress.
A queue without a limit would let one session take a broker's memory. Sending nothing while 32 MiB are unconfirmed would stall programs that confirm rarely.

**What cannot be fixed.** A next process that does not conflate is owed every event that no process has had. Nothing records what a dead process had beyond its last confirmation, so leaving out any event
from there on could lose it. It gets them all, in order.

**Found by** an independent test of keys and replay.
