# Stopping forgot its place in a stream that was out of reach

**How it showed.** `weir sub --count 5` took five of ten events from another site. That site was paused, and the next process took events of 8,990 other publishers with long names.
Both exited 0, and yet the five came again. With 2,990 they did not.

**Cause.** A confirmed checkpoint was taken to cover every earlier line of the bookmark, and the oldest went first when it was full. But the checkpoint had not moved in that stream.

**Fix.** Lines that an earlier process left beyond its last checkpoint now go only after all others that a checkpoint covers. They may take half of the bookmark.

**Test.** `ConfirmingEachEvent.WhereEarlierProcessesStopped...`.

**Cost.** A long bookmark may have a second empty line.

**What remains.** The client still takes a confirmed checkpoint for stored. A broker may skip one while its disk is full or hangs, or lose it in a failover. If over 1 MiB of names follow before that stream's progress is
stored, or half as much beside those lines, events are repeated in silence. `ConfirmingEachEvent.StoppingStillTrusts...` is expected to fail. That has not been shown on real processes.

Failing at every cut would end it. But six sessions that each took the events of 20,000 publishers in a few runs had no repeat, and would all have failed. An exact fix needs the broker to say which checkpoints it has stored, and has not been tried.

**Found by** reading [the earlier fix](stop-succeeds-but-repeats-confirmed-events-of-many-publishers.md).
