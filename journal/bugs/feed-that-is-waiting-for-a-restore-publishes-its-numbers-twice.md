# A feed that reached a restored stream before the evidence did was never told

**How it showed.** A sequenced process opened its name just after a restore, and published lost numbers again. A subscriber then showed the loss, but neither that process nor a later one was told.

**Cause.** Breaks were compared with the name's last Open, and only at an Open.

**Fix.** They are compared with the last Open that said where to go on, and a break that is found late makes all publishers open again.

**What no fix can mend.** Numbers that it publishes before the evidence arrives are repeated. Until then the disks are byte for byte those of a power cut at the time of the backup, after which the feed must go on
unaided, however long a subscriber stays away ([rule 2](../fault-model.md)).

**Later.** If only another log had shown the restore, numbers were repeated until every stream had started, since one that is silent may have stayed up. The membership now records such a break as
`suspected_restore`, and sequenced names wait meanwhile. The first idea was to leave the verdict to the broken log's primary, as before. But that hears from other streams only if it has sessions, so the wait might never end.
Each stream's primary now speaks for itself.

Other logs still heard of a break only through etcd, so numbers were repeated while that was down. Heartbeats now carry a saved break from broker to broker until the membership has the verdict, and sequenced names wait for that too.
Any stream's primary reports it, since the broken log may be lost before etcd is back. A stream that no heartbeat has reached is in the first case above.

**Test.** `Restore.ASequencedPublisherThatOpenedBefore...`, `LateNotice.NoNumberIsPublishedAgain...`, `.NorIfTheEvidenceComes...` and `tests/model/notice.pml`. `RestoreFaults.ANumberIsStill...` shows the repeats that remain, and is expected to fail.

**Cost.** One more number for each name. If some log has a break, a stream is down and all other streams have restarted, a new sequenced process waits for that stream, unless it says where to go on. So it waits for etcd, if that is down when a break is found and its own stream has restarted. Heartbeats have one more field.

**Found by** an independent check of clients' records across restores.
