# Many widenings open the past

**How it showed.** After 17 widenings, an event from before the first is judged by the second entitlement.

**Cause.** A tenant's record keeps 16 earlier entitlements.

**Fix.** None yet. Merging the oldest two into the narrower would take events from an absent session that is owed them. An entitlement can be forgotten only
once every stream is trimmed beyond it, which the order does not learn.

**Test.** `EntitlementHistory.StillForgetsTheOldestOfManyWidenings` is expected to fail.

**Found by** a review of the documents and the journal.
