# Keeping folders that missed a restore out of a rebuild

**Status: stands.** It replaces the wait for five brokers in [an earlier entry](bugs/refused-folder-joins-a-rebuild-and-destroys-later-work.md).

## The problem

A folder that missed a restore has revisions of an abandoned history, which win in a rebuild of etcd. Brokers therefore compare the streams' starts first. But they went on once five had compared,
or half of the cluster, so five such folders vouched for each other. A story showed that the restored cluster then lost acknowledged events.

Writing the stories for the fix showed two more ways in. If etcd had gone back to the backup, and was not empty, nobody waited at all. And by reading, a running broker wrote the root before it showed what it knew, so a stale
one could compare with nothing in between. All ten stories of `missed_restore_test.cpp` failed, and so did `FoldersThatMissedARestore` on real processes.

## The options

| Option | Verdict |
|---|---|
| A larger number than five | Any number can be met by stale folders |
| Void the rebuild when a latecomer knows a start that its first brokers missed, and begin another generation | Not built. By then the first brokers have linked. Innocent ones among them have stored the stale membership and placements, and may have fetched entries. So each folder would have to record which rebuild it had joined, and be refused for it. A stale broker that is paused would also need fencing from the latecomer's links. And a stale root of a later generation makes the latecomer forget its values |
| Wait until every broker has compared | Chosen. Nothing is ever written that must be undone, and both thresholds go |

The last had been built before, and was undone for three reasons. Each has an answer.

- *A waiting broker answered nobody, so one dead machine silenced `weir status`.* It now enrols with the membership on its own disk, and so reports whom it awaits and takes orders. It only dials no peer, and takes no call.
- *All brokers swapped one key, at about the square of their number in writes.* Each now writes one key of its own.
- *The runbook for a cluster that was founded by mistake waited for a rebuild to begin.* It already accepts `awaiting_brokers` too, and only its story still waited for the root.

The wait costs no availability, since no rebuild could end without every broker, and no log starts before it has.

An old etcd needs one more step. Brokers may be using it, and would never come. So the first that finds it old marks the root as *in doubt*, which stops them. It leaves the generation alone, since its own may be an abandoned one.

## The model

`folders.pml` holds in 126,784 states with three brokers, and in 14.0 million with four. It breaks if a broker makes do with most of the cluster, says that it has compared before it shows what it knows, reads the starts before it
counts, or writes the root first because it has been running.

## What remains

The brokers that are awaited are those in the folder's own membership. If every broker that knows of the restore was retired in the abandoned history, or an operator leaves them all out, the stale folders are a whole cluster, and nothing tells them otherwise.

The wait also changes which broker begins a rebuild after a restore of snapshots. [One known issue](bugs/snapshots-around-an-emptied-etcd-leave-logs-waiting.md) then showed in two of five orders of starting, and no longer in
that of its story, which now names one of the two.

## Cost

One write for each broker, and a read of each missing broker's key in each round, only if all have restarted and etcd has lost writes.
