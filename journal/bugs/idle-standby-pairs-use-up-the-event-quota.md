# Idle publishers with standbys used up the quota of events

**Found by** an independent test of the clients.

**How it showed.** With 25 idle pairs and a quota of 10 events a second, the first real event waited for seconds.

**Cause.** Each answer to a probe was charged as an event.

**Fix.** A probed publisher may send one empty Publish in 50 ms free of charge.

**Test.** `ATenant.IsNotChargedForTheSignsOfLifeThatKeepAStandbyWaiting`.

**Cost.** Each such publisher can cause 20 small notes a second that no rate limits.
