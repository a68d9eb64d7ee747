# A session over the memory limit can never unsubscribe

**How it showed.** After `memory_limit` was lowered, a session was unloaded again and again, and its unsubscribes were never answered.

**Cause.** Changes are taken only once all stored filters are loaded, and the tenant is unloaded before that.

**Fix.** None yet. It needs changes to a session that is not loaded. Raise the limit for a while, or delete the session.

**Test.** `ASessionBeyondTheMemoryLimit.StillCannotBeOpenedToUnsubscribe`, in which the reading of memory is fixed, is expected to fail.

**Found by** an independent test of tenants.
