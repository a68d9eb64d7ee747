# A large session that left its broker made one long turn

**How it showed.** A session of 500,000 filters left its refusals unread, and was redirected. That turn took 328 to 1,548 ms, and the
broker could be taken for dead. Ending, deleting or shedding a session, a drain and the loss of a log all did the same.

**Cause.** `ChangePipeline::on_stopping` retired all of a session's filters at once, which takes several cache misses for each.

**Fix.** Every way of stopping a session now only hands the numbers of its filters to the Dispatcher. A filter whose session is not
active matches nothing, and the Dispatcher retires such filters for a bounded time in each turn. It keeps the old `Session` alive until
then. A session that comes back is a new object with new filters, so the two never mix. Meanwhile the tenant's share of the summaries is
counted both in the session's record and in the summaries, and `Account::departing_bytes` takes one of the two off again.

A tenant's sessions may also have millions of pending changes between them, and freeing those made a turn of 216 ms on a busy machine. They
are now freed a slice at a time too. Loading a large session read all the selectors before each slice again, and charged nobody for that. It now skips whole blocks.

**Test.** `ALargeSession.*`, `ChangePipelineTest.ThePendingChangesOfManySessions...` and
`Selectors.CanBeReadOnFromAnyPlaceInAnyBlock`. Simulated runs with a small `matching_per_turn` retire a few
filters in each turn.

**Cost.** Each match reads the state of its session, which is in a cache line that it reads anyway. Copying the numbers is still one
step, of about 10 ms for a million.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
