# A log stays on a broker whose links all lose large packets (open)

**How it showed.** `tests/promises` broke its rule `link`. One broker's links lost large packets, and a stream of which it was the backup
acknowledged nothing for the 28 s that this lasted. Nothing was lost.

**Cause.** The link times out, and is back within a round trip, since greetings are small. The primary then drops the learner that it had just
invited, and invites the backup again. The log moves only if the learner flushes within that moment.

**Fix.** There is none yet. Padding the greetings between brokers, as a client pads its Hello, would keep such a link down, and has not been tried.

**Test.** `StalledFlows.ABackupThatGetsNoLargePacketsIsNotYetReplaced`, which is expected to fail.

**Cost.** None.

**What failed.** Counting a pairing that ends without progress as declined, so that the primary passes the backup over. The backup's own takeover
needs only small packets, so it became the primary, and the log stalled there.
