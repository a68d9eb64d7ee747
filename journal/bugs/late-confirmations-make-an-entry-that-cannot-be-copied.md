# Late confirmations made an entry that could not be copied

**How it showed.** Sixty sessions confirmed long backlogs together as their backup died. The entry had over 64 MiB, and their groups never got a second copy.

**Cause.** Confirmed offsets were written without ever ending the entry.

**Fix.** The entry is ended at `chunk_bytes`, as it is after changes and bookmarks.

**Test.** `CheckpointsTest.ManyThatAreConfirmedTogether...`.

**Cost.** None.

**Found by** an independent test of the core.
