# Sessions that resumed after a handover ran a full disk out

**How it showed.** `DisksWithLittleToSpare.KeepRoomThroughABurstOfSessions` failed after an unrelated change had shifted its timing. A group of 1,500 sessions was handed over on exhausted disks.

**Cause.** Each session that resumed wrote a note with its name. Those were paced but had no total, and there was no room for the snapshot that would have freed them.

**Fix.** On a nearly full disk, an Open that changes nothing in the record writes no note. It still saves an empty entry, which shows that the primary has not been deposed.

**Test.** That story, unchanged.

**Cost.** None. The empty entries have no total either, so far more sessions could still do the same.

**Found by** the simulator.
