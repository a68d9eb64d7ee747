# A stale copy hid the loss of a session in a rebuild of etcd

**How it showed.** A session group lost both copies and was started afresh. A former holder returned with an old copy, and etcd was then
rebuilt. A lost session's owner opened it, got a new and empty session, and was not told `data_lost`.

**Cause.** A session's binding in etcd records how often its group had been started afresh, and a lower count than the placement's is the only
evidence of the loss. In a rebuild, a broker gave the sessions of its copy the present count, however old the copy was.

**Fix.** A recovery skips at least a thousand epochs. A copy that is so far behind a log that has been started afresh gives a lower count.

**Test.** `ALostSessionGroup.IsStillReportedAfterARebuildOfEtcd`, with and without the stale copy.

**Cost.** If such a copy has a session that was deleted on purpose, the next to use that name is told `data_lost` though nothing was
owed to it.

**Found by** an independent tester of the operator's tools, by reading. The simulator then showed it.
