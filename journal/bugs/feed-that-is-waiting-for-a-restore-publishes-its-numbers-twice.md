# A feed that reached a restored stream before the evidence did was never told

**How it showed.** A sequenced process opened its name just after a restore, and published lost numbers again. A subscriber then showed the loss, but neither that process nor a later one was told.

**Cause.** Breaks were compared with the name's last Open, and only at an Open.

**Fix.** They are compared with the last Open that said where to go on, and a break that is found late makes all publishers open again.

**What no fix can mend.** Numbers that it publishes before the evidence arrives are repeated. Until then the disks are byte for byte those of a power cut at the time of the backup, after which the feed must go on
unaided, however long a subscriber stays away ([rule 2](../fault-model.md)).

**Still open.** If only another log has shown the restore, numbers are repeated until every stream has started, since one that is silent may have stayed up. Sequenced names could wait for it, but would then wait after any
log's break during a site's outage. That has not been tried.

**Test.** `Restore.ASequencedPublisherThatOpenedBefore...`. `RestoreFaults.ANumberIsStill...` shows the repeats, and is expected to fail.

**Cost.** One more number for each name.

**Found by** an independent check of clients' records across restores.
