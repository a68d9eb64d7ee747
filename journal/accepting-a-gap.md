# A gap stops a session, and destroys nothing

**Status: partly replaced.** A session that meets lost events keeps its filters and the events after the gap. Every process is told `data_lost` until one opens it with `accept_gap`.
That process may now [give other filters](filters-at-a-gap.md), and sometimes must.

**Problem.** `data_lost` made the session's record a tombstone. When one entry of forty was lost, the session never got the 29 intact ones after it. The loss of a stream that had
never held an event ended every session with a filter, and each had to be deleted and subscribed again.

| Option | Verdict |
|---|---|
| Go on past the gap unasked | Built earlier, and [undone](bugs/recover-gives-up-intact-events.md). The subscriber acts as if it had missed nothing |
| Let `accept_gap` cover every gap that the process meets | Not built. A flag left in a script would hide all later losses |
| Mark the stopped stream by the top bit of its stored offset | Not built. It needs no new note, but halves the range of epochs, and cannot tell a gap that was reported from one that was only met |
| Store offsets before the gap until the session stops, and then those beyond it, with a flag | **Kept.** One new note. An edge that fails meanwhile leaves its successor to find the gap again |

The next Open that succeeds clears the flag, in the same note that opens the session. The process that met the gap cannot accept it, since its Open may be a repeat of one that was meant for an
earlier gap. Lost ranges that adjoin count as one gap, and so do gaps in different streams that one process meets.

*Wrong guess:* that a checkpoint could be given the offset before the gap when it is sent. An earlier checkpoint may be confirmed meanwhile, and the record would then go back, perhaps below what
has been trimmed. The offset is put in when the checkpoint is confirmed.

**Cost.** A stopped session holds its streams back as an absent one does, where a tombstone held nothing. It must be resumed, deleted or given a time limit.

**What still ends for good.** A session whose own state was lost, a temporary one, and one that 47954efc stored as ended or as stopped. Its record does not say where the gap ends.

| Item | Test |
|---|---|
| Intact events after a gap were never delivered | `DamagedDisk.ASessionGetsTheEventsAfterAnEntryThatWasGivenUpOnceItAcceptsTheGap`, `.AcceptingAGapCovers...`, `.ASessionStaysStoppedAtAGap...` |
| A lost stream or site ended every session for good | `DamagedDisk.ASessionKeepsItsFiltersWhenAStreamThatItNeverReadIsLost`, `tests/end_to_end/gaps_test.py` |
| Records of 47954efc | `OpeningTest.AnOlderRecordThatDoesNotSayWhereItsGapEndsIsEndedForGood` |
