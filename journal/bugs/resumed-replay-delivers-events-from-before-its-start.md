# A resumed replay delivered events from before its start

**How it showed.** A durable STOMP subscription replayed from the 51st of 100 messages, left without an ACK, and got all 100 when it resumed.

**Cause.** Offsets name whole entries. Only the process that made the session dropped the first entry's earlier events, and for an ID only those of that publisher.

**Fix.** The session's record has the exact start, and each stream's last entry that may have earlier events (`ExactStart`). The edge leaves those events out of every
replay. The client's filter, with its guesses about wrong clocks, is gone.

**Test.** `Replaying.ALaterProcessGetsNothingFromBeforeTheStart`.

**Cost.** A new note, and one more offset for each stream in the record of such a session.

**Found by** an independent test of keys and replay.
