# Sound sessions expired during their tenant's quarantine

**Found by** a review of the promises.

**How it showed.** A tenant with a time limit was in quarantine for over ten minutes. Its other sessions, which no broker would open, were ended with `session_expired` and lost what they were owed.

**Cause.** The tenant's quarantine shared the excuse of a tenant that is shed for memory, which ends after ten minutes so that a heavy tenant cannot escape its limit.

**Fix.** No time counts while the tenant is in quarantine. The limit protected nothing here, since the fatal sessions themselves hold their events for as long.

**Test.** `RetentionTest.ASoundSessionOutlastsItsTenantsQuarantineHoweverLongThatIs`, seen failing.

**Cost.** All of the tenant's sessions, temporary ones too, hold their events until the operator acts or `crash_quarantine` ends.
