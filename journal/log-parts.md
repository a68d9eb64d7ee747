# The parts of a replica and of a local log

**Problem.** `Replica` was 1,540 lines and 115 methods in four files, and `LocalLog` 1,070 and 105 in four. Every method could touch every
field, so the files said nothing of what depended on what. `log/` was 88 files in one folder.

| Option for `Replica` | Verdict |
|---|---|
| A class for each state (leading, following, waiting) | A learner and a proposal outlive a change of state, and three states make them. They would be passed from class to class |
| **A class for each job, around one shared `ReplicaState`** | Chosen. Each owns its own fields, and calls only those before it: `OwnCopy`, `PlacementChange`, `Primary`, `LogMover`, `Recovery`, `CopyComparison`, `Standby` |

| Option for `LocalLog` | Verdict |
|---|---|
| Entries, snapshots and restoring as three peers | A snapshot moves the head and a trim frees entries, so each would call the other two |
| **A class for each kind of record, under a `LocalLog` that keeps them consistent** | Chosen: `EntryRecords`, `EntryChain`, `SnapshotRecords`, `LogMarks`, `EpochEnds`, `HoleAboveHead` |

`LogRestorer` is a friend of `LocalLog`. It replays records into every part, and a public interface for that would have been wider than
the one that the running broker needs. What it believes while it reads, such as a doubtful snapshot, is no longer in `LocalLog` at all.

**Check.** Both were pure moves: the simulator's digests for seeds 1 to 240 were the same before and after.

**Not done.** A restart still infers an abandoned recovery from marks that fall. Version 0.1.0 wrote no other evidence, so that must stay.
