# A quota's room can be taken once at each broker

**How it showed.** Two sessions at two brokers each took a whole quota at the same moment, and kept it.

**Cause.** Each broker knows the others' counts only after up to 400 ms.

**Fix.** None yet. It needs brokers to reserve room from each other. Three designs were weighed, and none was built:

| Design | Drawback |
|---|---|
| Each of *n* brokers takes at most 1/*n* of the room in 400 ms | One client needs over a minute to use nine tenths of its quota among 80 brokers, and the last request is still granted at each |
| Report what is wanted as used, and grant it once all have heard | Each request near a quota waits a second, and two brokers that want the same room both fail |
| The root of the usage tree grants room | It is exact, but is a new protocol, with recalls and a failover of its own |

**Test.** `TenantTerms.AQuotasRoomCanStillBeTakenOnceAtEachBroker` is expected to fail.

**Found by** a review of the documents and the journal.
