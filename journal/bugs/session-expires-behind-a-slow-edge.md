# A session expired because its edge was slow to write

**How it showed.** In the simulator's round `overloaded_edges`, sessions with a limit of 2.5 s were ended with `session_expired`, though their clients read all that they were sent.

**Cause.** A backlog that waited for the edge, and not for the client, was excused only while it was large. A smaller one could still hold a checkpoint, whose confirmation then counted as overdue.
And a snapshot that waited for room in that backlog always counted against its session.

**Fix.** Any lasting backlog is excused while the client's socket has room for it, and that is asked first.

**Test.** `RetentionTest.ASessionIsNotBlamedWhileItsCheckpointOrSnapshotWaitsForTheEdgeToWrite`.

**Found by** `weir_sim --seed 71 --keys` at `7c11fa75`.
