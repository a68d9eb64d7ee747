# `create` with a replay fenced and deleted a running session

**How it showed.** `weir sub --session desk --create --from ...` fenced a process that had no filter just then. If its start was refused, it deleted that session too.

**Cause.** A replay may reuse a session without filters, so that one whose filters were refused can be tried again. The library sends `create` for a replay in any case, so the broker could not tell that the application had asked for it.

**Fix.** `Open::insists_on_new` says so, and the broker then refuses any session that exists. Refusing only a session that is open would have missed a process that is reconnecting.

**Test.** `Keyed.AReplayThatMustBeNewFencesNobody`.

**Cost.** One added field. An older library behaves as before. A replay with `create` whose filters were refused leaves a session, as any other `create` does.

**Found by** an independent test of keys and replay.
