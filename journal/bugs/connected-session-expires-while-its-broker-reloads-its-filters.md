# A connected session expired while its broker reloaded its filters

**How it showed.** A tenant with 6,000 ISINs in its entitlement, 4,000 filters and `--max-lag 10` was given one more ISIN, or its broker was killed. Its
subscriber was back at once, and was ended with `session_expired`.

**Cause.** Waiting for the tenant's share of time to load filters always counted as the session's fault. The load was long because each filter got its own copy
of the entitlement: long names hid that the filter lay within it.

**Fix.** `LoadCauses` tells why a session is loaded. The wait does not count after a change of primary or of the tenant's record, and then none of the tenant's
sessions is charged for that share. Nor does it count for a process that had caught up and lost its connection. A filter that is proved to lie within the
entitlement carries no copy.

**Test.** `RetentionTest.ALoadThatTheClientHasNotCausedIsNeverCharged`, `LoadCauses.AnExcuseOutlastsAFewInterruptionsAndNoMore` and
`Implication.AFilterWithinAListOfLongNamesCarriesNoCopyOfIt`.

**Cost.** A client that drops its connection on purpose can hold the streams back for the length of [four loads](reconnecting-during-a-reload-still-expires-the-session.md). It must catch up before it is excused again.

**Found by** an independent test of tenants.
