# A learner on a narrow link filled the primary's memory

**How it showed.** A broker returned on a link that was narrower than the feed. The primary began to move a stream back to it,
and grew far beyond `memory_limit`.

**Cause.** Every new entry was queued for the learner, and only a backup or a learner that was about to be proposed held writers
back.

**Fix.** A learner is falling behind once `unsaved_bytes` of entries have been added to a link that is already backed up. If the
log need not move, the learner is dropped and left out for a time that doubles. If it must, as in a drain, writers are held back
instead.

**Test.** `Learner.ThatFallsBehind...`, for each of the two cases.

**Cost.** A log does not return to a broker whose link is too narrow for it. Each attempt delays other traffic on that link
until the queue, about 24 MB, has drained. A drain over such a link slows publishers.

**Found by** the independent review of `6f17164`.
