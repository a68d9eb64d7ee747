# A conflating session repeated its backlog after a clean close

**How it showed.** `weir sub --conflate 100ms` resumed a session that was owed 120 MB of events without keys. It printed about 15,000, and closed cleanly on SIGTERM. The next process got them all again.

**Cause.** While a resumed session [waits for its streams](conflating-sessions-next-process-gets-older-values.md), a close leaves the queue to the next process, and stores the offsets before it.
A full queue is sent all the same, but that did not move those offsets. Nor could any checkpoint, since the replay filled the queue again at once.

**Fix.** Sending a full queue moves them to the replay's cursor. That can still be a little short of what was sent, so a later close sends the queue too, and stores the offsets at its end.
If an earlier process may have had later values than those, the close waits until the replay has shown that.

**Test.** `Conflating.ACloseAfterAQueueHasOverflowedLeavesNoRepeats`.

**Cost.** Such a close delivers up to 32 MiB more.

**Found by** an independent check of recorded requests.
