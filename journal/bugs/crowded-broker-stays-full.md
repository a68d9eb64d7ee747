# Spare files kept a crowded broker full for a minute

**How it showed.** Two real brokers had disks of 112 MiB, of which filters took 44 MiB and an absent subscriber's events the rest. It came
back and got them all, but publishes were still refused 20 s later. That happened in five runs of six, and in one of six before the other
fixes for crowded disks. In three longer runs they were accepted again after 53 to 57 s.

**Cause.** A removed segment's file is kept for a minute to be used again. Such spares could take a quarter of the free space, and do not
count as free. But most of the free space is the room kept for the next snapshot, so 11 MiB of spares took all that was left for events.

**Fix.** Spares may take a quarter of what is left beside the reserve and the room for snapshots. So a full broker has none.

**Test.** `FileDiskTest.SpareFilesGoWhenNothingIsLeft...`. The first reproduction is now `tests/full_disks/crowded-broker`, in which publishes are accepted after 3 or 4 s.

**Cost.** A nearly full broker makes new files instead of using old ones again, so its flushes are slower.

**What failed.** The first attempt counted spare files as free, and was undone. The spares had served as a second reserve, and without them bursts of 1 MB events ran such a disk out more often.
[That has been mended](large-events-outrun-a-small-reserve.md) first this time. An earlier guess, that trimmed events lay among the snapshot's
parts, was wrong: writing such a snapshot again changed nothing.

**Found by** a reviewer of the fix for replaced-snapshots-run-a-disk-out.
