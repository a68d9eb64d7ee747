# A quota's room could be taken once at each broker

**How it showed.** Two sessions at two brokers each took a whole quota at the same moment, and kept it.

**Cause.** Each broker knew the others' counts only after up to 400 ms.

**Fix.** A broker may use only room that it has reserved (`QuotaReservation`). It announces a higher ceiling through the usage tree, and sends a question to the root behind that.
Each node sends its updates before it passes the question or the answer on. So the answer follows every ceiling that reached the root earlier, and of two brokers at least one sees the other.
The root keeps no state of its own, and so needs no failover. Among *n* brokers, each also asks for one part in 2*n* of what is left.

A broker that is short says so, and the others then give back what they have not used. It asks again after a random pause, since two can both lose. A request is refused only for room that is really used.

| Other design | Drawback |
|---|---|
| Each of *n* brokers takes at most 1/*n* of the room in 400 ms | One client needs over a minute to use nine tenths of its quota among 80 brokers, and the last request is still granted at each |
| Report what is wanted as used, and grant it once all have heard | Each request near a quota waits a second, and two brokers that want the same room both fail |
| The root grants room | It needs recalls and a failover of its own |

**Test.** `TenantTerms.AQuotasRoomIsTakenOnlyOnce...`, `.AQuotaIsUsedUpExactly...`, `.RoomThatIdleBrokersHaveReserved...` and `AQuotaOfNames.*`.

**Cost.** A tenant's first new name or filter at a broker waits for a round trip to the first stream's primary, and so does its first after a failure. Near a quota every request does, and may wait about a second for other brokers.
A change that waits is compiled twice. If the first stream is down, a broker waits once for two heartbeat timeouts. `UsageReport` has two new fields.

**Found on the way.** An `ensure` that had waited for room on a disk was admitted again as a `modify`, and its answer then did not say that the subscription had existed.
Waiting for a reservation would have done the same, which `TenantTerms.AnEnsureThatWaits...` checks.

**What is left.** Connections are not reserved, because every client of a failed broker would then wait for the first stream's primary, which may be that broker. An excess of them [is closed afterwards](connections-beyond-a-quota-are-kept.md).
If the root is silent for two heartbeat timeouts, a broker goes by the counts that it has. It cannot both take new names while it is cut off and keep an exact quota.
`ASilentFirstStream.StillLets...` is expected to fail.

**Found by** a review of the documents and the journal.
