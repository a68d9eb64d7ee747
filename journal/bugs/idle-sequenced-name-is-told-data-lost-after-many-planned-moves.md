# An idle sequenced name was told `data_lost` after many planned moves

**How it showed.** After about 330 drains, its next process was refused although nothing had been lost.

**Cause.** A thousand epochs since its last Open were taken for the jump that a recovery makes.

**Fix.** That Open is compared with the epoch of the placement's last order to recover.

**Test.** `Standby.AnIdleNameKeepsItsSequence...`.

**Cost.** None.

**Found by** an independent test of sequenced publishers.
