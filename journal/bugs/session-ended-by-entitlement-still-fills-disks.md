# A session that a new entitlement had ended still filled the disks

**How it showed.** A tenant's entitlement was changed while one of its sessions was away. That session could never get another event, but
all later events were kept for it, until every tenant's publishes were refused. `weir explain` said that it would catch up.

**Cause.** A session's entitlement was compared with its tenant's only when a client opened it.

**Fix.** Each round of retention makes the same comparison, and ends the session. A temporary session is left to its time limit, which
erases its record too.

**Test.** `RetentionTest.ANewEntitlementEndsAnAbsentSessionWithoutWaitingForItsClient`.

**Cost.** One more look-up of the tenant for each session in each round.

**Found by** an independent tester of the operator's tools.
