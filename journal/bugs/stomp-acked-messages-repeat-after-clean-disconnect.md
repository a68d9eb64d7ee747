# A durable STOMP consumer got acknowledged messages again after a clean DISCONNECT

**How it showed.** A worker with `ack:client` took 10 messages of a backlog of 100, acknowledged them, and got the RECEIPT for its
DISCONNECT. Every later connection was given the same 10.

**Cause.** Brokers store progress only at checkpoints, which are about 32 KiB of events apart. If a message before the next checkpoint
was unacknowledged, the gateway dropped the session, and with it all ACKs since the last one.

**Fix.** The gateway closes such a session with a [bookmark](../../src/protocol/client/README.md#ranks): the last event consumed from each publisher. It is
saved in the session's record before the RECEIPT is sent. The next connection, at any broker, skips what it covers. The bookmark is
dropped when that connection's SUBSCRIBE takes effect, since the offsets then cover it.

**Test.** `test_what_was_acknowledged_before_a_disconnect_does_not_come_again_at_any_broker` in `tests/end_to_end/stomp_test.py` failed
before the fix. The parts have `Stomp.MessagesThatWereAcknowledgedBetweenTwoCheckpoints...`, `EdgeTest.ABookmarkCloses...` and `Bookmark.*`.

**Cost.** Close, Opened and the note `OffsetsReached` have new optional fields. A broker of an earlier build ignores them, and its sessions repeat as before.
A record may hold 16 KiB more, which [counts toward its tenant's share](stomp-bookmarks-escape-the-pool.md) of the pool for records. Such a DISCONNECT now waits for one saved entry, and gets an ERROR if that takes 20 s.
The gateway updates a map for each acknowledged message.

**What was left.** Messages still repeated after the RECEIPT if the bookmark was longer than 16 KiB, or if the disk or that pool had no room.
The limit is now 1 MiB, and [a bookmark that is not saved whole gives an ERROR](../success-is-never-inferred.md).

**What was rejected.** A Confirm that names an offset, or more checkpoints, would not do: all the events of one log entry have the same
offset, and a batch of 100 is one entry. Keeping the marks in the gateway's memory would help only at the same broker.

**Found by** an independent tester of the clients.
