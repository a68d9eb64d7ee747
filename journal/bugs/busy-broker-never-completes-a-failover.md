# A failover to a busy broker never completed

**How it showed.** One broker crashed, and its logs stayed down for as long as another stream kept the replacement's disk busy.

**Cause.** A learner had to fetch the unsaved entries, and fetched nothing while the journal had more than eight chunks
unflushed. On a busy disk that is always so. The fetching of history, the cleaning of segments and the receiving of a snapshot
gave way in the same manner.

**Fix.** The unsaved entries come with the snapshot. Each background task may have eight chunks of its own unflushed, however
busy the journal is (`WriteAllowance`). A learner that makes no progress is passed over.

**Test.** `Learner.FetchesTheHistoryHoweverBusyItsDiskIs` and `FindingCopies.IsNotHeldUpByALearnerThatSeemsWellButGetsNowhere`.

**Cost.** While a log is being copied to a busy disk, a flush there may carry a megabyte more.

**Found by** the independent review of `6f17164`.
