# Spare files keep a crowded broker full for a minute

**How it showed.** Two real brokers had disks of 112 MiB, of which filters took 44 MiB and an absent subscriber's events the rest. It came
back and got them all, but publishes were still refused 20 s later. That happened in five runs of six, and in one of six before the other
fixes for crowded disks. In three longer runs they were accepted again after 53 to 57 s.

**Cause.** A removed segment's file is kept for a minute to be used again. Such spares may take a quarter of the free space, and do not
count as free. But most of the free space is the room kept for the next snapshot, so 11 MiB of spares took all that was left for events.

**Fix.** None. One was made and undone.

**Test.** `tests/known_issues/crowded-broker-stays-full`, which is expected to fail.

**Cost.** None.

**What failed.** `69161d70` counted spare files as free, and eight runs of eight then accepted publishes within 3 s. But a tester of that
fix then ran such a disk out with bursts of 1 MB events and a reserve of 4 MiB, in four runs of ten against none of ten without it, and
deliveries stopped until a restart. That is worse than a minute's wait. The uncounted spares seem to serve as a second reserve, so the way
in which large events outrun a small reserve would have to be mended first. An earlier guess, that trimmed events lay among the snapshot's
parts, was wrong: writing such a snapshot again changed nothing.

**Found by** a reviewer of the fix for replaced-snapshots-run-a-disk-out.
