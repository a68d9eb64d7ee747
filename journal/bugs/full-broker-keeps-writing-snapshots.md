# A full broker wrote the same snapshots without end

**How it showed.** Real brokers that were full, and held a megabyte or so of filters in each of several session groups, wrote 80 MB a second although no client was doing anything. That lasted until an absent subscriber came back.

**Cause.** On a full broker a snapshot counts as old once twice its size has been written after it. With a few groups of like size, each round of snapshots made all of them old again, in every heartbeat.

**Fix.** While its broker is full, a group with few new entries rests between snapshots. The rest doubles each time, up to eight `watermark_interval`s, and ends when the broker has room.
Repairs, and snapshots of a state that has grown or shrunk much, do not wait.

**Test.** `SmallDisks.DoNotKeepWritingTheSameSnapshotsWhileTheyAreFull`. In 20 s the filters were written 153 times before, and 3 times after. The real brokers now write 2 to 3 MB a second.
The story's last check, that nothing is written at all, is expected to fail.

**Again.** When entries grew by ten bytes, that story left a broker only just full. It had room for a moment every few seconds, which began the waits afresh, so the filters were written 13 times.
The length of the wait is now forgotten only after sixteen intervals without a snapshot.

**Cost.** The snapshot that frees a full broker's last segments may come eight seconds later. The needless snapshots are slowed, not ended. Ending them would take knowing what each would free, which the journal does not record.

**Found by** a reviewer of the fixes for crowded disks.

**Later.** [They were ended](../one-fault-delays.md).

**Once more.** A change of timing left one broker of that story with a little room after its snapshots. Half a minute later it was full again with no new entry, presumably from the disk's test records. Its waits had been forgotten,
so it went through all of them again. They now also end 24 s after they began, unless some log has had a new entry.
