# A new publisher in Python or Java is not told that its stream is full

**Found by** an independent test of the clients. It is a flaw in [an earlier fix](publisher-waits-long-for-room.md), which no release has.

**How it showed.** With full disks, Python's `flush()` hung though its event had been refused, and `close()` raised `closed`. After `sys.exit(0)` in its `with` block, the program exited 0 in silence.
Java's `flush()` hung too. `weir pub` with no events exited 0, though no broker had accepted its options.

**Cause.** The library took NoRoom for the answer to the Open. Python and Java judge that for themselves, by the statuses, and NoRoom brings none. And with no event to refuse, nothing told the application.

**Fix.** In all three, a full stream has answered an Open once an event has been refused with `disk_full`. A publisher with nothing to send waits for room, as in 0.2.0.

**Tests.** `test_a_new_publisher_is_told_that_its_stream_is_full` and `Publishing.DoesNotCloseInSilenceIfAFullStreamHasAcceptedNothing`, both seen failing without the fix.
The first reproduction passes, except that its empty `weir pub` now waits where the script expects it to fail.

**Cost.** None.
