# Small disks delayed recovery

**How it showed.** Eight of about 25,000 seeds failed with `weir_sim --small-disks`. None lost an event or gave a wrong answer. A broker stayed full
(26003280), status warned of a full disk that held next to nothing (26000795), a publisher got no answer (26002454), both copies of a log stayed on
one host (23012741), and logs kept moving across a long path (26004281). Each was traced on a commit at which it fails.

**Cause.** There were four.

1. A record that is larger than a segment stretches its file. The file was then used again and again for later segments, and kept its size. The journal
   counted only what it wrote there, so a broker with no logs could be full whenever that file had its turn. The real disk did this as the simulated one did. It explains the first two seeds.
2. Events that are sent again to a full stream may use a little of the reserve, and that allowance came back only when the disk had room. Stored filters took
   most of the room, and other publishers' refusals, which are logged, kept the rest full for good. The outage of etcd in that seed played no part.
3. A copy moved only to a broker that had not lately been full, even if it took a hundred bytes and shared a host with the other copy.
4. A broker that has been full gets its logs back after it has had room for `failback_delay`. On a path of a second, each move takes far longer than that, so
   the logs were always following one that kept filling up.

**Fix.** A file of over twice a segment's size is deleted, and not kept for reuse. The allowance comes back once the events that used it have been trimmed. A log of up to a
64th of the reserve goes to a full broker if that parts its copies, unless that broker has no room even for refusals. The time for which a broker must have had room
grows by thirty round trips. No checker was changed.

**Test.** `SegmentWriter.DoesNotReuseAFileThatALargeRecordHasStretched`, `FullDisk.GetsBackTheRoomOfARecordThatIsLargerThanASegment`,
`FullDisk.TakesMoreEventsThatAreSentAgain...`, `SharedHosts.PartTheCopiesOfSmallLogs...` and `FullDisk.AtTheEndOfALongPath...`.
`FullDisk.TakesOnlySoManyEventsThatAreSentAgain...` now has a session that keeps the stream from being trimmed, since its limit is on what the disk holds.
The five seeds are not kept as tests, because every change to the protocol changes what a seed does, and the stories show the causes.
`FullDisk.GetsBackTheRoom...` depends on the simulated drive, which follows the same rule for reuse as the real one, so only the `SegmentWriter` test checks the real code.

About one small-disk seed in ten thousand ended with a subscribe that got no answer (61013539 and 63001463 did). In those the workload has stored more filters than a
disk can hold twice, which a new snapshot needs. The subscribe then waits for room, [as it should](../retention.md#the-rules-as-built), and the simulator did not allow for that.
It now lends the disks room in just that case, as an operator would. Every request must then be answered, and the rest of the run has the small disks again.

**Cost.** A small stream that moves to a full broker in order to part its copies refuses publishes there, where before it took them with both copies on one host.
Logs return later to a distant broker that was full. The copies of a larger log still share a host while no other has room, and `weir status` then exits 1.

**Found by** the simulator.
