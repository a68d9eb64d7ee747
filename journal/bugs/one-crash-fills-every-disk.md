# One crash filled every disk for good

**How it showed.** With disks 70% full and `weir status` at 0, one broker was killed. Within ten seconds every other disk had no free
byte, and nothing but larger disks helped.

**Cause.** A replacement was chosen without asking whether the log fitted, and it fetched history until a write failed. Its disk then
counted as hung, so its logs fled and filled the next. The simulator missed it, because its disks never ran out.

**Fix.** A replacement is chosen where the log fits. History is fetched only if all that is missing fits. Otherwise the backup saves
new entries only, and the primary moves the copy when any broker has room, counting what a former holder still has. Such a backup lets
a restarted primary take over again. Room to write every snapshot again is kept besides the reserve. `weir status` exits 1 if the loss
of one broker would leave a log with nowhere to go.

**Test.** `DisksFilledTo.*` (a crash, a partition and restarts at four levels) and `SmallDisks.MakeStatusSay...`. A flush in the
simulator now waits when it does not fit, and a tenth of the seeds have disks that small.

**Cost.** While its history fits nowhere, a log has one complete copy, and waits if that broker fails too. Status exits 1 sooner.
`Progress`, `CopyReport` and `Fetched` have new fields.

**Found by** the independent review of `6f17164`.
