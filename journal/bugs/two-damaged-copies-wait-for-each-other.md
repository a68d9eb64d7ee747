# Two damaged copies wait for entries that no reader needs

**Not fixed.**

**How it showed.** Seed 4225940, one of 40,000, broke `recovery` with "a2 is not ready". Both holders of stream-1 stopped at once, and entries on both disks
were spoiled. 33 s after the restart, both still said "waiting for the other copy of a damaged entry".

**Cause.** The round never spoils the same entry twice, but here it hit an entry on each disk that had no second copy.

| Holder | Head | Saved | Trimmed | Asks for | Why the other cannot send it |
|---|---|---|---|---|---|
| a2, primary | 18 | 105 | 0 | 19 | a3 has trimmed it. a2's disk has no record of that trim |
| a3, backup | 108 | 106 | 19 | 107 | a2 lost power, and its disk ends at 106 |

a2 cannot apply anything after 18, so it lacks saved entries and may not lead. a3's snapshot lies beyond 107, so its copy is incomplete, and it may not
lead either. `--frames` shows each `Fetch` refused again and again.

**Check.** The seed was run with one spoil left out at a time, and the same random draws. Without 19 or without 107 it passes every check. Without 45, 98,
100, 104 or 109 it still fails.

**Harm.** The stream stops, and so do the changes of filter and the catching up that wait for it. Neither holder leads, so nothing wrong is delivered or
acknowledged. No saved entry that is still needed, 20 to 106, was spoiled on both disks: a2 lost 98 and 100, and a3 lost 45 and 104. Entry 107 was never
on both, so it was never acknowledged.

**What was tried.** A snapshot of the broker's own was ended only once every entry in it was saved. Later entries did not join it, and the old snapshot stayed until then. a3's damaged entry would then lie above its snapshot,
and be dropped as any unsaved one is. The 304 stories about disks, damage and snapshots passed. But a snapshot's last record now follows entries that are beyond it, and a restart must take those up again. It cannot tell them from
entries that an earlier snapshot has replaced, so it brought back an abandoned entry (`LocalLogTest.DoesNotTakeUpEntries...`). A holder without a partner could also end no snapshot while its last entry was unsaved.
The last record would have to name the head as well. That was not built: it changes how every restart reads every log, and a mistake there gives wrong answers, where this bug only waits.

**Other options, not built.**

- Let a3 put a placeholder at 107. It must first prove that 107 was never acknowledged, and its snapshot already counts 107, so a publisher's second try
  could be taken for a duplicate. That would turn a wait into a loss.
- Let a2 skip 19, which is trimmed. Its state would lack whatever 19 did.
- Keep the previous snapshot until all that the new one covers is saved, and fall back to it. This looks right, but changes what a restart reads and
  when segments are freed, so it needs its own stories.
- Let a restart ignore such a snapshot if the previous one happens to be left. That helps only then, and harms if both disks have also lost a saved entry: without the snapshot, a recovery has no state beyond that hole.

The checker and the round are unchanged, but the seed no longer leads here. `LocalLogTest.StillNeedsADamaged...` shows a3's half, and is expected to fail. `weir recover` has not been tried on this state.

**Cost.** None, since nothing is fixed.

**Found by** the simulator.
