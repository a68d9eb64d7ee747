# One bad record on each holder lost hundreds of events

**How it showed.** Each holder of a stream had one flipped bit, in different events. After a restart the stream went on from the later
of the two as if nothing had followed it. If the damage was in an older segment, it waited for ever.

**Cause.** The first bad record ended its segment. Entries beyond a hole were released at start, and a holder answered a `Fetch` only
from the unbroken run below its head. So neither copy could complete the other.

**Fix.** The start searches on for the next intact record (`core/log/journal/segment_scanner.h`). Entries beyond a hole are kept, and are
served to other brokers. A restarted holder fetches the hole and applies what follows before the two compare their copies. It also
tells its partner of entries that it has but cannot apply. Reading on brought two dangers. A payload in a reused file could imitate a
record, so records now end with a nonce that clients cannot know. And a power cut could keep a snapshot but lose an unsaved entry
before it, so such a snapshot is ignored.

**Test.** `OnBothHolders.ABadRecordInDifferentPlacesLosesNothingAtARestart`, `DamagedDisk.BadRecordsInASessionGroupLoseNoFilter`,
`DamagedDisk.ALogWaitsIfASavedEntryIsDamagedOnBothHolders`, `JournalTest.*`, and the simulator's round that damages both holders.

**Cost.** Each record is up to six bytes longer, and `CopyReport` and `Fetched` have a new field each. Older versions ignore them. A start reads each segment's
file to its end. A log whose saved entry is intact on no disk now waits for an operator, where it used to go on in silence.

**What failed.** The search first skipped a bad record by the length in its header. A flipped bit in that length then hid the next
record too. And a holder at first tried only to reach its newest entry. The simulator lost an unsaved entry just below that, and saved entries
further down were then never applied. A holder now falls back to the newest entry below such a hole that either copy has.

**Found by** the independent review of `6f17164`.
