# A replacement at the same address was forgotten or overlooked

**How it showed.** In three ways. `weir tenant revoke` did not count the old machine if it had been replaced while etcd was empty, nor if its replacement had a copy of its folder. And an old machine that restarted while it was cut off
reached etcd after its replacement, and took the name from it.

**Cause.** [The record of a name's holder](machine-replaced-at-its-own-address-is-not-counted.md) was kept only by etcd and by that holder, named the folder by an id that copies share, and was read only after a process had greeted its peers.

**Fix.** A name belongs to one folder, and any other must earn it.

- A folder's id now includes the time at which the file system made it, so a copy is another folder.
- The witnesses keep every broker's record on their disks, so a rebuild puts back that of a machine which takes no part in it.
- Once a machine has been replaced at its address, the membership names the folder. A process reads that before it greets anybody, and any other folder that has held the name must challenge the holder, as a displaced one does.

**Test.** `Identity.AMachineWhoseFolderIsCopied...`, `AMachineThatIsReplacedWhileEtcdIsEmpty...` and `AMachineThatRestartsWhileItIsCutOff...`.

**Cost.** A member and the journal's header each have one more field. Changes to tenants exit 1 until `weir drain --stopped` in one more harmless case: a folder was restored from a copy, and its machine rebooted.
A folder that takes the name back starts ten times `heartbeat_timeout` later, and several that do so at once take turns.
A witness reads one key for each broker when it starts, and one whenever a broker starts.

**What failed.** At first a restored copy had to challenge too. An independent test restored a cluster twice, and its twelve brokers then took 88 s to start, since each winner's write made the others wait again (`Identity.RestoredCopiesOfAll...`).

**What remains.** A clone of the whole device reads and sends exactly what the old machine would after a power cut, so only counting every power cut would count it (`Identity.AMachineWhoseWholeDeviceIsCloned...`). A machine's id does not help,
since a clone of its image shares that too, and containers have none.

The rule does not stop [two machines that both run](two-machines-share-an-address.md) while the later reaches too few witnesses. That one cannot work, and anything that it wrote to make the earlier exit would leave the name with no holder that can.

**The empty etcd took three tries.** First a new folder that found no record in a rebuilt etcd assumed that its predecessor ran. The audit then failed: after a disk was lost along with etcd,
`weir tenant revoke` named a machine that did not exist (`Identity.AFolderThatIsEmptiedAlongWithEtcd...`). An independent test also got past it with a backup of 0.2.0. So that was undone.

Then every broker watched all of `holders/`. That costs a million reads when a thousand brokers start, so now only the witnesses do. Both versions failed stories that had passed by luck, since more requests to etcd change the simulator's random delays:

| Story | Why it failed | Seeds of 40 that failed before any change | Now |
|---|---|---|---|
| `Identity.AReplacedBrokerThatWakesExitsEvenIf...` | [A bug](replaced-broker-restarts-where-it-should-exit.md) | 4 | 0 |
| `PassedOnAddress.*` | It gave the old machine all three witnesses of its site, which is the known issue. It passed only if the witnesses happened to be replaced while the links timed out. It now gives it two | 8 | 0 |
| `BackupWithoutHistory.LeavesTheOperatorToRecover...` | It took every record of 1,000 bytes for an event, and a witness's copy of the directory now has that size. It now counts the stream's alone | 0 | 0 |

**Rejected.** Naming every broker's folder in the membership: each of a thousand founders would then write that one key.

**Found by** a review of the documents, and an independent test of replacements.
