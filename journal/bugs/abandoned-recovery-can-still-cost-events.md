# An abandoned recovery cost events in a later one

**How it showed.** In the simulator, a stream had lost both holders. `weir recover --empty` was begun on a broker that stopped before
it had told etcd. Then a former holder returned. In each of these cases the session was told of a loss.

- The first broker had given up ten events that the second has. A new recovery delivered 40 of the 50, if it ran on the first broker, or on a third that asked the first.
- The first broker had all 50. A recovery on the second fetched them, and invited the first to be its backup. The second was then lost for
  good, and a third recovery delivered none.
- The first broker was a holder with an empty disk. It refused a second `--empty` because it had "the best copy", and a recovery from that copy delivered none.

**Cause.** A placeholder has the offset of the entry that it stands for, so a copy that had one looked complete and nothing was fetched. A
broker discarded an abandoned recovery whole when it accepted a forced invitation, because
[its marks of what is saved and trimmed](abandoned-recovery-misleads-the-next.md) would mislead it. And only a broker that was no holder knew an abandoned recovery for what it was.

**Fix.** What a recovery gives up is not lost until etcd has recorded that recovery (`core/log/local_log_recovery.cpp`).

- A new recovery on the same broker turns the placeholders into holes again, and asks for them. At a restart, a placeholder gives way to a later record with its offset.
- Such placeholders are sent to no broker but that recovery's own learner.
- A forced invitation *withdraws* the recovery: its snapshot, marks and placeholders go, and the real entries are set aside. A record tells a restart to do the same.
  So recoveries that give way to one another in a ring also keep their entries, though the order must then be given again. No test has produced such a ring.
- A holder that has restarted treats an unrecorded `--empty` in the same way.

A restart also used to forget a recovered copy at the first part of a new snapshot, although [an earlier build](upgrade-forgets-a-copy-in-use.md) may have gone on
from that copy. Now only the snapshot's end counts, and the real entries are kept even then.

**Test.** `OnlyFormerHolders.*`, `OnlyLongFormerHolders.*`, `AWithdrawnRecovery.*`, `AHolderThatWithdrawsARecovery.*`, `ARecoveredCopy.*` and
`LocalLogTest.KeepsARecoveredCopyThatAnEarlierBuildTookUpAgain`.

**Cost.** The journal's record of kind 6 has a new use ([disk.md](../../src/protocol/schema/stored.md#records)). A holder on which `--empty` was interrupted needs `--empty` again.
While a holder has withdrawn a recovery and has no new snapshot, its partner does not take over by itself.

**What failed.** At first a withdrawn copy was treated like one that has lost its snapshot. If the log had never been trimmed, a holder then applied the
entries that it had kept, and led the log as if nothing were lost (`ReplicaTest.TheLogDoesNotGoOnFromWhatAWithdrawnRecoveryHasKept`). So a withdrawn copy has no head,
and tells its partner that saved entries are missing.

**Found by** a reviewer of the fix for an abandoned recovery, by reading. The simulator then showed it. The developer of this fix found the case of a holder.
