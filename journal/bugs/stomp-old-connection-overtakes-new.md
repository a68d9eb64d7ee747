# A dead STOMP connection's SEND was published after its successor's

**How it showed.** A client gave up on a paused broker, and sent prices 1, 2 and 3 at another. When the first broker went on, it
published price 1 again and fenced the live connection.

**Cause.** A connection claimed the publisher's name when its gateway got round to its first SEND, so nothing recorded which
connection came first.

**Fix.** The stream keeps the highest [rank](stomp-old-connection-undoes-subscription.md) that has opened each name, and fences
an Open with a lower one.

**Test.** `StreamWriterTest.ALowerRankNeverTakesAName`, and
`test_a_connection_that_was_given_up_cannot_undo_what_its_successor_did` in `tests/end_to_end/stomp_test.py`. The audit no
longer excuses `fenced` on a STOMP connection.

**Cost.** CONNECT with a `client-id` waits for a write to etcd, and is refused with `unavailable` while the broker cannot use
etcd. Open, and the records of publishers and sessions, gain an optional field. A broker of an earlier release ignores it, and
gives no order.

**Found by** the independent review of `6f17164`.
