# One process's backlog of events expired another's session, or cost it its name

**Status: replaced** by [reading every connection](../publishers-never-stop-a-connection.md).

**Found by** an independent test of the clients and tenants.

**How it showed.** A loader with 130 publishers was over its tenant's `--max-event-bytes`. Another process published six tiny events a second, and its sessions got `session_expired` although they confirmed at once.
In a second case a standby took the name of a living holder within 3 s.

**Cause.** Once a tenant had half of `pending_bytes` waiting at a broker, every connection with any waiting event went unread, with its confirmations and its answers to probes.
And a stream excused a silent holder only if that same stream had paused the connection.

**Fix.** A channel with at most a 1,024th of the tenant's share waiting does not stop its connection until the tenant has one and a half shares. Every stream is told of every paused connection.

| Other design | Drawback |
|---|---|
| Excuse the sessions of every paused connection | A tenant could keep its own queue full, and hold the streams for ever |
| Never pause for the tenant's total | At twice the share channels are redirected and resend, so a busy tenant would do that in a loop |

**Test.** `ATenantOverItsShare.IsStillRead...` and `AHolderWhoseConnectionAnotherStreamHasPaused.KeepsItsNameFromAStandby`, both seen failing.

**Cost.** A tenant's waiting events can take half a share more memory before all its publishing connections stop. A frozen holder keeps its name for as long as its connection is paused.

**A second fix.** A busier publisher still stopped its connection. If that has sessions and the tenant is over its rate, the channel is now cut short at the next housekeeping: later frames are dropped,
the connection is read again, and the channel is redirected once its queued frames have been taken. Redirecting at once would lose its place in the rotation each time, and so starve it.
`AConnectionWithASession.IsReadWhileOthersFill...` was seen failing without that. Such a publisher may send its window again for each 128 KiB that is taken.

**What is left.** That [could cost a holder its name](cut-short-holder-loses-its-name.md), so a publisher with a sequence or a standby still stops its connection. So do [hundreds of others together](many-throttled-publishers-expire-a-session.md).
