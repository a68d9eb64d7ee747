# The first start after an upgrade forgot a copy that was in use

**How it showed.** A stream had once been recovered, so it was past epoch 1000. Under an earlier build its backup was drained, was given the
stream again, and restarted while it fetched the history. It then had a complete copy. When it was upgraded and the primary was lost, that
copy lacked nearly all its entries, `weir recover` refused it, and a session got none of its 3,000 events.

**Cause.** The fix for [a discarded recovery that came back](discarded-recovery-returns-at-a-restart.md) forgets a log's earlier records when
the saved mark falls by hundreds of epochs. But the parts of every new copy's first snapshot have a mark of zero, so beyond epoch 500 the rule
also applied after an ordinary discard. That is harmless if every start applies it. The earlier build did not: it took the discarded entries
up again, and never fetched them.

**Fix.** Such a part counts only if the mark before it is that of `weir recover --empty`, whose count is zero. Otherwise the next record
decides, and the parts are kept. The rule was [narrowed again](abandoned-recovery-can-still-cost-events.md) later.

**Test.** `LocalLogTest.KeepsADiscardedCopyThatAnEarlierBuildTookUpAgain`. `LocalLogTest.KeepsTheSnapshotThatReplacedAnAbandonedRecovery` guards
the keeping of the parts.

**Cost.** None.

**Found by** a reviewer of the fix for a discarded recovery, by reading. Real processes then showed it.
