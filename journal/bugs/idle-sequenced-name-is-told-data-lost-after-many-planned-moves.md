# An idle sequenced name was told `data_lost` after many planned moves

**How it showed.** After about 330 drains, its next process was refused although nothing had been lost.

**Cause.** A thousand epochs since its last Open were taken for the jump that a recovery makes.

**Fix.** The jump must show in the epoch that an order has reserved, and in that of the last start from disks. At first any later reserved epoch counted, but a rebuild of etcd
can raise that too, and `weir_sim --keys --seed 92` failed.

**Test.** `Standby.AnIdleNameKeepsItsSequence...`.

**Cost.** None.

**Found by** an independent test of sequenced publishers.
