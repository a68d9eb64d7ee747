# Refusals used up the reserve

**How it showed.** While a site was cut off, publishers went on sending to full streams. No byte was left, and the cluster stayed down
after the partition and after a restart.

**Cause.** Every refusal is a log entry, and nothing limited them.

**Fix.** Refusals may take a third of the reserve. After that the stream takes nothing from publishers until there is room, and larger
filters wait too. The connections are still read, since they carry confirmations. A full broker empties segments that hold little
but replaced records.

**Test.** `SmallDisks.HoldPublishersBack...`, `SmallDisks.HoldNewFiltersBack...`, `SmallDisks....HeldBack` and `SmallDisks.FreeWhatSessionsWrite...`.

**Cost.** Beyond the budget a publisher waits, and is not told `disk_full`. It waits until the broker is no longer full.
So does a change to a larger filter, and its session's later changes wait behind it.

**What failed.** A budget of half the reserve left no room for the next snapshots. Each restart renewed the budget, and left a segment
that one new epoch's entry kept alive. Looking for a snapshot to write in every turn made the disk run out sooner, because the old ones
are freed only after a flush. Larger filters were at first refused with `disk_full`, but clients are promised that code only for publishes.
Letting a waiting change go on as soon as a little was freed made the disk run out while the streams were being trimmed.

**Found by** the independent review of `6f17164`.
