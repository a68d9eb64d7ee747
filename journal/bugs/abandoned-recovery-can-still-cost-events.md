# An abandoned recovery can still cost events in a later one

**How it showed.** In the simulator, a stream had lost both holders. `weir recover --empty` was begun on a former holder, which stopped before
it had told etcd. Then another former holder returned. In both of these cases the session was told of a loss.

- The first broker had given up ten events that the second has. A new recovery on the first delivered 40 of the 50.
- The first broker had all 50. A recovery on the second fetched them, and invited the first to be its backup. The second was then lost for
  good, and a third recovery delivered none.

**Cause.** A placeholder has the offset of the entry that it stands for, so a copy that has one looks complete and nothing is fetched. And a
broker discards an abandoned recovery whole when it accepts a forced invitation, because
[its marks of what is saved and trimmed](abandoned-recovery-misleads-the-next.md) would mislead it.

**Fix.** None yet, and none has been tried. The first case needs a recovery to ask again for each placeholder. The second needs a way to take the
marks back and keep the entries, which must also hold [at a restart](discarded-recovery-returns-at-a-restart.md).

**Test.** `OnlyFormerHolders.DoNotYetReplaceAPlaceholderThatAnAbandonedRecoveryLeft` and
`OnlyFormerHolders.DoNotYetKeepTheEventsOfAnAbandonedRecoveryUntilTheyAreFetchedAgain`, which are expected to fail.

**Cost.** None.

**Found by** a reviewer of the fix for an abandoned recovery, by reading. The simulator then showed it.
