# Stopping forgot its place in a stream that was out of reach

**How it showed.** `weir sub --count 5` took five of ten events from another site. That site was paused, and the next process took events of 8,990 other publishers with long names.
Both exited 0, and yet the five came again. With 2,990 they did not.

**Cause.** A confirmed checkpoint was taken to cover every earlier line of the bookmark, and the oldest went first when it was full. But the checkpoint had not moved in that stream.

**Fix.** Lines that an earlier process left beyond its last checkpoint now go only after all others that a checkpoint covers. They may take half of the bookmark.

**Test.** `ConfirmingEachEvent.WhereEarlierProcessesStopped...`.

**Cost.** A long bookmark may have a second empty line.

[A later fix](stop-trusts-a-checkpoint-that-was-never-stored.md) has replaced this rule, and with it the second empty line and the limit of half.

**Found by** reading [the earlier fix](stop-succeeds-but-repeats-confirmed-events-of-many-publishers.md).
