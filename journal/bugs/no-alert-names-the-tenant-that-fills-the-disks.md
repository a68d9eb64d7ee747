# No alert names the tenant that fills the disks

**How it showed.** By default one absent subscriber can in the end stop all publishing, since its events are never dropped. `weir status` named it from half of the room on, and deleting it
freed a full cluster. But the packaged alerts named only a broker.

**Cause.** No rule used `weir_tenant_lag_seconds`.

**Fix.** `WeirTenantHoldsEvents` names the tenant that is furthest behind, as soon as status names a session.

**Test.** `alerts_test.yml`. `test_deleting_the_absent_session_frees_a_full_cluster` shows what already worked.

**Cost.** None.

**Found by** a review of the documents and the journal.
