# One lost stream cost sessions the events of every other

**How it showed.** Both copies of one stream were lost and the operator started it afresh. An absent session was then ended at
once, and never got 20,000 events that were safe on two other brokers.

**Cause.** The edge ended a session as soon as it met a lost range, and an ended session is sent nothing and holds nothing back.

**Fix.** A session that meets a gap gets a special offset for that stream, `kStoppedAtGap`, which is beyond every event. It is
stored like any other, so it survives a restart or a failover. The session makes no more changes and is served the other streams
up to a new fence. When its client has confirmed those events, it ends with `data_lost`. A live session falls behind, so that its
replay is the one place that finds gaps.

**Test.** `OneStreamIsLost.*` in `tests/sim/stories/operations_test.cpp`.

**Cost.** A session hears of the loss later: only when every stream is running again, and its client has read what is left. It is
not sent what the lost stream took after its new start, since that would come after a gap of which it has not been told.

**What failed.** At first a session that had been sent everything began a new replay in every turn, so its broker never rested while
another stream was down. It now waits until there is something to send (`CatchUpTest.ASessionThatHasStoppedAtAGap...`).

**Found by** the independent review of `6f17164`.
