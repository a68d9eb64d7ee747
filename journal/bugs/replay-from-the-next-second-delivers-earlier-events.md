# A replay from the next second delivered earlier events

**How it showed.** `--from` with a time 0.8 s ahead was accepted, and delivered what was saved before that time.

**Cause.** A second of slack allows for clocks, but the start was sought at once, and so was the log's head.

**Fix.** The primary waits until the time has come, appends the entry that it is gathering, and only then searches. The [exact
start](resumed-replay-delivers-events-from-before-its-start.md) covers all that lies before.

**Test.** `Replaying.AStartAMomentAheadLeavesOutWhatIsSavedUntilThen`.

**Cost.** Such a replay is answered up to a second later.

**Found by** an independent test of the clients.
