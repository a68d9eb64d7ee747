# Events beyond a gap came before its notice if etcd was lost too

**How it showed.** Both copies of a stream were lost together with etcd, and events 1 to 10 of a publisher were given up. Its next process sent 11 to 20. An absent session
got those, and only then `data_lost`.

**Cause.** A name's binding is all that keeps a publisher's events in one stream, and it was lost. The next process was bound to another stream. A gap stops a session only on the
stream that has it, and the others are delivered to their end first.

| Option | Verdict |
|---|---|
| Bind every unknown name to the stream that was lost | Not built. Several may have been lost, and no name would ever be known to be new |
| Send a session nothing of the other streams until it has accepted the gap | Not built. It withholds intact events from before the loss. And an edge that is cut off from the lost stream does not know of the gap |
| Stop the other streams at the time of the recovery | Not built. It would rest on clocks |
| Have the other stream log where such publishers may begin | **Kept.** Whoever gets the later events has had that entry first |

**Fix.** Once etcd has been rebuilt, a stream that opens a new name first logs `FollowsRecovery` for each stream that an operator has recovered. The entry is sent as an empty lost
range, so live sessions fall behind there. A replay waits at it until it has read the other stream past its recovery, and the sessions that have stopped there stop here too.
No two such waits can form a cycle, since each is for an earlier moment than its own entry.

**Test.** `AReboundPublisher.*`.

**Cost.** Every session falls behind for a moment, once for each pair of a recovered stream and another. A session that has yet to pass the recovery gets nothing beyond the entry
while the recovered stream is out of reach.

**Found by** an independent check of the promises under faults.
