# A session expired because its edge was slow to write

**How it showed.** In the simulator's round `overloaded_edges`, sessions with a limit of 2.5 s were ended with `session_expired`, though their clients read all that they were sent.

**Cause.** A backlog that waited for the edge, and not for the client, was excused only while it was large. A smaller one could still hold a checkpoint, whose confirmation then counted as overdue.
And a snapshot that waited for room in that backlog always counted against its session.

**Fix.** Any lasting backlog is excused while the client's socket has room for it, and that is asked first.

**Test.** `RetentionTest.ASessionIsNotBlamedWhileItsCheckpointOrSnapshotWaitsForTheEdgeToWrite`.

**Found by** `weir_sim --seed 71 --keys` at `7c11fa75`.

## It came back with a busy feed

**How it showed.** With `weir_sim --seed 633157521`, six attentive sessions with a limit of 0.86 s expired, while 300 kB waited at each edge and every socket had room.

**Cause.** A backlog does not count as lasting in a turn that has added to it, since it may be only that turn's. On a busy feed that is nearly every turn.

**Fix.** A backlog is also excused if it reaches back beyond the latest checkpoint, and that checkpoint is recent. The socket must still have room.

**What was not chosen.** Excusing every backlog beside a socket with room would let a client that never confirms escape its limit on a busy feed. Asking the network when each checkpoint left would be exact,
but needs a count of bytes in every connection.

**Tests.** `ASlowEdge.DoesNotBlameThemForCheckpointsInASmallBacklog` fails without the fix, and `ASlowEdge.ThatKeepsUpStillEndsAClientThatReadsAndNeverConfirms` guards the other side.

**Cost.** A client that never confirms may be ended a round later, if a checkpoint was written in the turn of its review.
