# A slow reader's successor repeated seconds of confirmed work

**Found by** an independent test of the clients.

**How it showed.** A program that took 50 ms for each event was killed, and its successor got many seconds of confirmed events again.

**Cause.** For a reader that lags, brokers' checkpoints are 32 KiB of events apart. A slow callback also held up the confirmations until a whole read had been
handled.

**Fix.** The library saves the session's [bookmark](../exact-positions.md) when no checkpoint has been reached for 100 ms. A second thread does that while
callbacks are slow. A client on a `Loop` does it between callbacks, and notices that they are slow after at most 32 events.

**Test.** `ConfirmingEachEvent.ProgressIsSavedOnlyIfTheBrokersCheckpointIsSlowToBeReached` and
`Api.ABlockedCallbackHoldsUpNeitherSignsOfLifeNorProgressNorAbandoning`.

**Cost.** Up to ten more notes a second in the log, for each session that lags.
