# A restore called a lost session deleted

**How it showed.** Its next process silently got an empty session, or an earlier one of that name.

**Cause.** A missing record, or one of another life, was taken for a deletion.

**Fix.** The receipt tells the two apart. The client is sent through the directory, so that the loss is recorded under its name.

**Test.** `Restore.ASessionThatWasMadeSince...` and `RestoreOfAnEarlierSession.*`.

**Cost.** See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
