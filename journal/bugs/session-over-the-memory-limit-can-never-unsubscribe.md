# A session over the memory limit can never unsubscribe

**How it showed.** After `memory_limit` was lowered, a session was unloaded again and again, and its unsubscribes were never answered.

**Cause.** Changes are taken only once all stored filters are loaded, and the tenant is unloaded before that.

**Fix.** None yet. Taking the change without loading would not do: the events that the old filters are owed must arrive before its answer, each once and with all its subscriptions. It needs a backlog to be matched with a part of the filters at a time, which was not built. Raise the limit for a while, or delete the session.

Two shorter ways were weighed, and neither was built. Letting a session that is unsubscribing load in spite of the limit could have the broker killed for memory, with every other tenant's sessions.
Leaving out the filters that it is removing is right only if no stream has had an event since its cursor, and a session that is kept out is always behind on a cluster in use.

**Test.** `ASessionBeyondTheMemoryLimit.StillCannotBeOpenedToUnsubscribe`, in which the reading of memory is fixed, is expected to fail.

**Found by** an independent test of tenants.

**Cost.** None, since nothing is fixed.
