# A replacement at the same address was forgotten or overlooked

**How it showed.** In three ways. `weir tenant revoke` did not count the old machine if it had been replaced while etcd was empty, nor if its replacement had a copy of its folder. And an old machine that restarted while it was cut off
reached etcd after its replacement, and took the name from it.

**Cause.** [The record of a name's holder](machine-replaced-at-its-own-address-is-not-counted.md) was kept only by etcd and by that holder, named the folder by an id that copies share, and was read only after a process had greeted its peers.

**Fix.** A name belongs to one folder, and any other must earn it.

- A folder's id now includes the time at which the file system made it, so a copy is another folder.
- Once a machine has been replaced at its address, the membership names the folder. A process reads that before it greets anybody, and any other folder that has held the name must challenge the holder, as a displaced one does.

**Test.** `Identity.AMachineWhoseFolderIsCopied...` and `AMachineThatRestartsWhileItIsCutOff...`.

**Cost.** A member and the journal's header each have one more field. Changes to tenants exit 1 until `weir drain --stopped` in one more harmless case: a folder was restored from a copy, and its machine rebooted.
A folder that takes the name back starts ten times `heartbeat_timeout` later, and several that do so at once take turns.

**What failed.** At first a restored copy had to challenge too. An independent test restored a cluster twice, and its twelve brokers then took 88 s to start, since each winner's write made the others wait again (`Identity.RestoredCopiesOfAll...`).

**What remains.** A clone of the whole device reads and sends exactly what the old machine would after a power cut, so only counting every power cut would count it (`Identity.AMachineWhoseWholeDeviceIsCloned...`). A machine's id does not help,
since a clone of its image shares that too, and containers have none.

The rule does not stop [two machines that both run](two-machines-share-an-address.md) while the later reaches too few witnesses. That one cannot work, and anything that it wrote to make the earlier exit would leave the name with no holder that can.

**Undone, so the case of an empty etcd is still open** (`Identity.AMachineThatIsReplacedWhileEtcdIsEmpty...`). A new folder that found no record in a rebuilt etcd assumed that its predecessor ran.
The audit then failed: after a disk was lost along with etcd, `weir tenant revoke` named a machine that did not exist (`Identity.AFolderThatIsEmptiedAlongWithEtcd...`). An independent test also got past it with a backup of 0.2.0.

**To try next.** If every broker watches all of `holders/`, a rebuild puts the record back, and both stories pass. But two others then failed, for reasons that were not traced:
`Identity.AReplacedBrokerThatWakesExitsEvenIfItCannotReachEtcd`, where the old machine restarted and did not exit, and `BackupWithoutHistory.LeavesTheOperatorToRecover...`.

**Rejected.** Naming every broker's folder in the membership: each of a thousand founders would then write that one key.

**Found by** a review of the documents, and an independent test of replacements.
