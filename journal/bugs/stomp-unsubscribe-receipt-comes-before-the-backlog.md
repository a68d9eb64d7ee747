# UNSUBSCRIBE's RECEIPT came before the backlog

**How it showed.** A resumed `ack:auto` subscription got the RECEIPT with none of its 200 messages, if their stream stalled for a
second. No release had this bug.

**Cause.** [An earlier fix](stomp-resumed-consumer-stalls-on-its-last-ack-while-a-site-is-down.md) stopped waiting for the change
that resumes. But without ACKs, that RECEIPT also says that every earlier message has come.

**Fix.** Such a subscription waits again.

**Test.** `Stomp.WithoutAcksLeavingWaitsForTheWholeBacklogThroughAnOutage`.

**Cost.** Its DISCONNECT gets an ERROR after 20 s of an outage.

**Found by** an independent test of that fix.
