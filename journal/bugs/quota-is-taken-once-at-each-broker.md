# A quota's room can be taken once at each broker

**How it showed.** Two sessions at two brokers each took a whole quota at the same moment, and kept it.

**Cause.** Each broker knows the others' counts only after up to 400 ms.

**Fix.** None yet. It needs brokers to reserve room from each other.

**Test.** `TenantTerms.AQuotasRoomCanStillBeTakenOnceAtEachBroker` is expected to fail.

**Found by** a review of the documents and the journal.
