# Sequence numbers were published twice after a restore that had been noticed

**How it showed.** Ten numbers were delivered again under new IDs.

**Cause.** Only an operator's recovery counted as a possible loss of the number.

**Fix.** A break counts too.

**Test.** `Restore.AStandbyDoesNot...`.

**Cost.** Sequenced publishers need `--resume-after` once, and so do new names. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
