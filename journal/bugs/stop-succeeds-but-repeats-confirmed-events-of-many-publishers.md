# Stopping succeeded although its position did not fit

**How it showed.** With 10,000 publishers of long names, a conflating `weir sub --count 9500` exited 0, and 1,236 events came
again.

**Cause.** The bookmark was cut at 1 MiB, and only the STOMP gateway looked whether it had been.

**Fix.** The session now ends with `quota_exceeded`, for both. Failing at every cut was rejected, since a session that has heard
25,000 generated names in its life would then never close cleanly again. So lines that precede a confirmed checkpoint may go in
silence, and an empty line tells the next process which those are. A broker can leave a session out of a checkpoint, or store
earlier offsets for one that conflates. If over 1 MiB of names fall into just that stretch, repeats are [still silent](stop-forgets-its-place-in-a-stream-that-is-out-of-reach.md).

**Test.** `ConfirmingEachEvent.StoppingFailsIfThePositionDoesNotFitABookmark` and `.ABookmarkMayLeaveOut...`.

**Cost.** None.

**Found by** an independent test of exact positions.
