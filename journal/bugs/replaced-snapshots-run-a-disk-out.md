# Replaced snapshots ran a disk out, for good

**How it showed.** Three real brokers had disks of 64 MiB and a reserve of 8 MiB. One session kept modifying 12 MB of filters, while events were kept for an absent subscriber. A disk lost its last byte within
ten seconds in both runs. In one, both holders did, and the cluster stayed down after the subscriber had come back. That load passed both its runs before snapshots were
[written sooner](burst-outruns-a-disk-that-is-not-yet-full.md), but a burst of filters from 24 sessions stopped that earlier build in the same way.

**Cause.** Room is kept for one more snapshot, on the assumption that the old one is freed when the new one is whole. But events lie between a snapshot's parts, and keep its segments in use. Those segments were
cleaned only if they had been written while the broker was full, and never with the room that is kept for snapshots. So replaced snapshots piled up, and the next was begun although it could not fit.

**Fix.** A session group begins a snapshot only if it fits, with an eighth to spare ([or a quarter of the reserve](snapshot-margin-keeps-a-broker-full.md), if that is less), beside the others that have been begun (`RoomClaim`). If the last snapshot and the entries since would not fit, the state is measured (`SizeMeter`).
A full broker counts all replaced records of session groups as gaps, whenever they were written, and may borrow the room that is kept for snapshots to clean their segments.

**Test.** `SnapshotsAmongKeptEvents.LeaveRoomWhileASessionKeepsChangingItsFilters`, in which a disk ran out in both cases before. On real brokers, no disk ran out in ten runs of such loads.

**Cost.** A full broker copies more events. A group whose snapshot does not fit spends time on measuring it, up to 4 MiB of state in each heartbeat.

**What failed.** Counting the replaced records of streams too changed the order of cleaning, and one test of the cleaner then ended with more in use. They are small, so they are left out.

**What is not covered.** Entries that arrive during a snapshot, or while one waits for room, are only paced. With twelve sessions that all changed filters as fast as they could, a disk came within 0.1 MiB of its end.

**Found by** a reviewer of the fixes for crowded disks.
