# No order discards the best copy

**Status: stands.** It replaces the choices of two entries, on [a busy stream's backup](bugs/recover-refuses-a-cold-backup-after-two-starts.md) and on
[`--all --empty`](bugs/recover-all-empty-gives-up-older-copies.md).

## A busy stream's backup

**The problem.** A copy's mark of what is saved lags behind its head, so a backup that is taken under load ends with entries of which it cannot say whether they were saved. The
placement says where each epoch ended, but only until that epoch is trimmed. From then on `weir recover` took the last entries for abandoned, refused the copy, and advised `--empty`,
which gave up every last value. A story showed it after two starts.

| Option | Outcome, in the five shapes of `busy_backup_test.cpp` that failed |
|---|---|
| An entry that two copies have was saved | By reading, it mends two. Holders that are killed under load differ by a few entries. The longer is still refused for those, and the shorter because the other has more. One holder's backup alone is refused too |
| Cut the copy back to what is certain | Not possible, since a snapshot is taken at the head. It would also drop acknowledged events |
| List the ends of trimmed epochs too | Not built. It only moves the limit to 64 epochs, and does nothing for placements that are stored already |
| Refuse an older copy only if its end is *known* to have been abandoned | It mends three |
| Do not count such an end when copies are compared, and have `--all` try the next best copy | It mends the backup that was taken just before a failover, of which neither copy was accepted |

**The choice** is the first and the last two. An order goes on from an older copy only if every broker answers and none has more. There is then no other branch to mix it with: the copy is
the log as it once was, and its last entries were saved or under way. A restore of everything has always gone on from just such a copy. The first rule is kept for `--empty`, which
joins the entries of several copies, and so still needs proof for each.

**What it costs.** Suppose that a snapshot catches an event on the primary alone, that a failover then abandons the event, and that its epoch is trimmed before both holders go back. The recovery
keeps that event, though its publisher may have sent it again in the history that is lost, and been refused. Nothing that is left tells it from an acknowledged one, which is far more
common, and everybody is told of the break.

*Wrong guess:* that the first rule was the whole fix. It fits the story that had been written, in which the publisher waits for its answer before the cluster stops.

## A session group's older copy

**The problem.** `--all` kept such a copy's sessions with filters that may have been replaced. `--all --empty` avoided that by destroying them, with their backlogs. Neither was right.

**The choice.** A process can now give its filters when it accepts a gap, so there is a third way. `--all --empty` goes on from the copy, and marks the break with `LogStart::voids_filters`. A process that
accepts that gap without giving filters is refused. The mark is in the recorded order, so it outlasts a restart of the broker. `weir recover LOG --on BROKER --empty` still starts any log afresh.

**Cost.** One flag in the order, the placement and the log. A group that must be started afresh takes up to two more orders.
