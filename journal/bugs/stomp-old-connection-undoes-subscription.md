# A dead STOMP connection restored an old selector

**How it showed.** A client gave up on a paused broker, and subscribed at another with a new selector. When the first broker
went on, it fenced the live connection and put the old selector in force, so events were lost.

**Cause.** Nothing recorded which of two connections came first. Whichever opened the session last had it.

**Fix.** Before CONNECTED, a connection with a `client-id` gets a rank, which is the revision of a write to the directory
(`RankIssuer`). Its Opens carry the rank, a session's record keeps the highest, and an Open or a deletion with a lower one is
fenced.

**Test.** `OpeningTest.ALowerRankNeitherOpensNorDeletesASession`, `Ranks.*`,
`Stomp.ConnectedWaitsForARankWhichEveryOpenThenCarries`, and
`test_a_connection_that_was_given_up_cannot_undo_what_its_successor_did` in `tests/end_to_end/stomp_test.py`.

**Cost.** CONNECT with a `client-id` waits for a write to etcd, and is refused with `unavailable` while the broker cannot use
etcd. Open, and the records of publishers and sessions, gain an optional field. A broker of an earlier release ignores it, and
gives no order.

**What failed.** Deleting a session also deletes its rank. So if the later connection deletes the subscription, the earlier
one's late SUBSCRIBE can create it again. A record that outlived the session would have to be kept for ever, in etcd, since the
name may next be bound to another log.

**Found by** the independent review of `6f17164`.
