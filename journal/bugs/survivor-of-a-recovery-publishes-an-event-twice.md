# A publisher that outlived a recovery published an event twice

**Found by** an independent test of [the fix that caused it](recovery-ends-publishers-that-lost-nothing.md).

**How it showed.** An event was saved and delivered, but its publisher missed the answer. Its entry was then damaged on both holders, and given up. The publisher went on and sent it again. A session that had confirmed it and closed cleanly got it twice.

**Cause.** A publisher with no request after the lost entry was let through, unless it had had more answers than the stream remembered. That check says nothing of unanswered requests.

*Wrong guess:* that the repeat was harmless, since it has the same ID. Only the process that had the first copy drops it.

**Fix.** A publisher outlives the recovery only if a later entry shows that the lost ones had none of its requests.

**Test.** `OpenPublishers.AreToldIfTheLostEntryHadAnEventWhoseAnswerTheyLack`.

**Cost.** An idle publisher is told `data_lost` again though it lost nothing (`.AreStillToldIfTheyHaveSentNothing...` is expected to fail). To spare it, its Open would have to say that nothing is unanswered.
