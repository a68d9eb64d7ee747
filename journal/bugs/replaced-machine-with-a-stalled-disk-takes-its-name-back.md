# A replaced machine with a stalled disk took its name back

**How it showed.** A broker froze, and its address was given to a replacement. The old machine woke while its disk was stalled. Then it was the replacement that
exited with `broker_replaced`, and the old machine, which no client could call, kept the name. Publishes got no answer. Seeds 61000395 and 63006310 of
`weir_sim --small-disks` failed with `the broker that was replaced is still running`.

**Cause.** A process that learns of a later one marks its disk as displaced and starts again ([two-machines-share-an-address](two-machines-share-an-address.md)).
It waited only `failback_delay` for that mark to be flushed. Without the mark the next process was simply the latest of its broker, and displaced the replacement.

**Fix.** The process starts again only once the mark is on its disk. Until then every peer that has met the replacement refuses it, as before.

**Test.** `Identity.AMachineThatWakesWithAStalledDiskLeavesTheNameToItsReplacement`. It was not shown with real brokers.

**Cost.** A displaced process whose disk never flushes keeps running, where it used to restart. If something else kills and restarts it before the mark is
flushed, it still counts as the latest process. So stop the old machine before you give its address to another.

**Found by** the simulator.
