# A copy knows that it is one

**Status: stands.** It replaces a part of rule 2 in [fault-model.md](fault-model.md).

## The problem

A cluster was backed up and restored exactly as the manual said, with no client running, and nobody was told. A session missed two acknowledged events, and got one that its
acknowledged filter rejects. A sequenced feed published two numbers a second time. The fault model called that unfixable, since a restore leaves the same bytes as a power cut.
But the bytes are not all that it leaves. Every restored file has a new time of birth, which no program can set.

The same blind spot let a witness with an old disk stand in for one that was down, so that a write which etcd had lost went unnoticed.

## What shows a copy

| Put back by | Folder's birth | Newest segment's birth | A file that each process makes anew |
|---|---|---|---|
| `rm -r`, then `cp` or `mv` | Changes | Changes | Changes |
| Emptying, and `tar` | Same | Changes | Changes |
| `rsync --delete` of a cold backup | Same | **Same** | Changes |
| `cp` over the folder, after a restart or a clean stop | Same | Same | The old one returns beside the new |
| `rsync --delete` of a running broker's copy, after a crash | Same | Changes | Same |
| `cp` over it, in that case; a rollback of blocks | Same | Same | Same |

The first plan was a record of its own birth in each segment. The third row rules that out: a closed segment has not changed since the backup, so `rsync` keeps it, and
deletes only the later ones. The seal therefore combines all three columns. The last row is what `weir restore --in-place` is for.

| Option | Outcome |
|---|---|
| Wait for a command that declares the restore | A restore by hand stays silent, and one old disk would need an operator |
| The time of change of the segments | It sees writing in place too. But `chown -R`, which container platforms do at each mount, would be a restore |
| A small text file | It needs a free block and a flush of its own, and damage to it on both holders would be a false alarm |
| The inode's number, where there are no times of birth | Unsafe, since a copy is often given the number that the original has just freed |
| **Two empty files. One's name records the other's birth, or its time of change where there is none** | Chosen. One file cannot do, since renaming it sets its time of change |

## From a folder to its logs

The disk reports only a *copy id*, which is new each time that it finds a copy. The journal records the id under which it was written, so no order of writes can lose the doubt: a
crash before the first record leaves the two different, and the first record has the list of logs with it.

| Shortcut | What goes wrong | Story |
|---|---|---|
| Keep the doubt in memory | A restart before the log has started forgets it | `AreNotForgottenIfTheyRestart...` |
| Any unsealed holder makes a break | One old disk and a power cut tell everybody | `OneCopy.*` |
| Any sealed partner vouches | An empty folder is sealed. Once it has been filled from the copy, it has that copy's entries too | `AreNotVouchedForByAnEmptyOne...` |
| Decide when the copies are compared | The partner can take over before the start is placed, and knows nothing of it | `AreToldThoughTheOneThatCompared...` |

The simulator found one false alarm. A copy had a damaged entry in its unsaved tail, and its intact partner had raised its own `furthest` to that copy's. So the partner seemed to have
more, and did not vouch. Its report is now compared with what was on the copy's own disk. Four attempts at a story all missed that order of reports, so only random seeds cover it.

So the seal belongs to a log's copy, and passes to whoever is brought into sync with it. One line reads it, where a start is made, and that covers forced recoveries too.

A session in doubt is given its events up to the last `Settled` note, which was logged about once a second. A clean stop now logs one too. That alone was not enough: an edge hears of an
absent session's events only as progress, up to two heartbeats later. So a broker that is told to stop first serves on for two and a half. A fence would be quicker, but brokers stop
one after another, and the later ones would find the streams gone.

## Witnesses

A check of etcd no longer rests on a witness whose folder was empty or a copy, until that has passed a check itself. There are three exceptions: all witnesses have answered, most are unsealed,
or one of them is using etcd and has read it since it was asked.

The last was missing at first, and eight stories failed. With two sites, one dead broker and one emptied disk in the same site stopped every broker that started, though all the
others had never lost touch with etcd. An earlier attempt had the first broker to pass its check remember whom it had covered. That was only for restores without one witness, in
which the majority of unsealed ones dwindles as they pass. The read covers that too, so it went.

What is left is the price. In 4 of 200 seeds, one of three brokers was dead and not retired, a second lost its disk, and the third lost touch with etcd. That is the very evidence
of the lost write, so they now wait for `weir rebuild-etcd --without`, which the simulator's operator gives when status names such a folder.

## What it costs

- Every restore is told to every session and sequenced publisher, even if nothing was lost. So is moving two holders to new disks at once, without `--moved`.
- Each new segment creates two empty files and removes two. They share the flush of the folder that it needed anyway. This was not measured.
- A clean stop takes 375 ms longer, during which the broker serves as usual.
- Folder format 7, so that a missing seal can count as a broken one. The label is raised only once the broker has joined and has written, and so has a seal.
- A backup of formats 4 to 6 counts as an original, unless `weir restore` puts it back.

## What remains

- An undeclared rollback of blocks, or an old original that is moved back, passes for a power cut. Telling everybody after each power cut would be the only cure.
- `weir restore` finds damaged records and a missing newest segment. Without a manifest it cannot see that an older segment is missing, or that a file ends early. The broker takes
  those for damage, and repairs them from the other copy.
