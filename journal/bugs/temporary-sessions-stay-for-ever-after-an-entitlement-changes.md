# Temporary sessions stayed for ever after an entitlement changed

**How it showed.** Sessions without names ended with `entitlement_changed`, and went on counting toward `--max-sessions`.

**Cause.** An ended session keeps its record until it is deleted. Retention passed over ended sessions, and nobody deletes a temporary one.

**Fix.** Retention deletes an ended temporary session after `temporary_session_limit`, whatever ended it.

**Test.** `RetentionTest.ATemporarySessionThatWasEndedIsDeletedAtItsLimit`.

**Cost.** None.

**Found by** an independent test of tenants.
