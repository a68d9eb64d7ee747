# Many widenings open the past

**How it showed.** After 17 widenings, an event from before the first was judged by the second entitlement.

**Cause.** A tenant's record kept 16 earlier entitlements.

**Fix.** The order asks each stream how far it is trimmed, and forgets an entitlement only once no event of its time is kept. If the record would grow too large,
the order is refused. Merging the oldest two into the narrower was rejected, since it would take events from an absent session that is owed them.

**Test.** `test_many_widenings_do_not_open_the_past`, `EntitlementHistory.*` and `TenantTerms.WideningsAreForgottenOnceTheStreamsAreTrimmed`.

**Cost.** A record of up to 256 earlier entitlements or 1 MiB, and a new field in FindStart. Beyond that a widening must wait for `keep`, and for absent sessions.

**Found by** a review of the documents and the journal.
