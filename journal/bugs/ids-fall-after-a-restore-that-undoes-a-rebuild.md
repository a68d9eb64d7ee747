# IDs fell after a restore that undid a rebuild of etcd

**How it showed.** A name's next ID was lower than its last, and a conflating subscriber dropped the new events.

**Cause.** Each rebuild and reset put IDs two series ahead of the clock.

**Fix.** A name whose events survive stays in its stream, so it needs no new series. The lead that an earlier release left is frozen at the upgrade. A conflating client drops a lower series only if it was also saved no later. A first fix kept the jump once any stream had been reset, and IDs still fell then.

**Test.** `Restore.IdsRise...` and `Recovered.AStreamLeavesNoIdsAhead...`.

**Cost.** See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
