# A recovery guessed where an epoch had ended, and dropped what did not fit its disk

**How it showed.** The first entries of an epoch were damaged on every copy. After `weir recover --empty`, a session either got none of the intact
events before them, or got a former primary's last event, which the failover had abandoned. On a broker without room, the same command gave up
every event that it could not store, and exited 0. If the lost entries were older than the snapshot, `weir recover` without `--empty` either refused,
or gave up a later entry and then left the log waiting for ever at the epoch's start.

**Cause.** Only an epoch's first entry said where the epoch before had ended. Without it, the recovery took any entry whose count fitted, and nothing if
none did. Lack of room was treated like a gap.

**Fix.** A stream's placement now lists the last entry of each epoch that has not been trimmed, so damage to the log cannot take that knowledge with it. The
recovery goes on below a gap only from an entry that the list covers, and never guesses (`core/log/placement/salvage.h`). A working primary goes on appending while etcd
decides on its proposal. So the placement also says who proposed it, which shows whose entries beyond the last listed end can be trusted.
A recovery that keeps the log's state crosses gaps in the same way, so it ends no publisher, and no session that had passed them.
`--empty` is refused while that is possible.
A broker without room for what is left refuses `--empty`, changes nothing, and names the broker with the largest copy. If room runs out after the order, the
recovery waits. The order may then be given to another broker, unless the first is one of the log's holders, which needs room in any case.

**Test.** `AnAbandonedEvent.*`, `TheStartOfAnEpoch.CostsNoOlderEvents...`, `OlderThanTheSnapshot.*`, `WholeEpochs.*`, `WhileEtcdDecidesOnAMove.*`, `NewerThanTheSnapshot.ABrokerThatHasNoRoom...` and
`RoomRunsOutDuringARecovery.*`. The earlier story of the abandoned event let that event reach the backup, so it was not abandoned at all. The new one checks this.

`OlderThanTheSnapshot.*` now gives its order to the broker that has the best copy, because `weir recover` rightly refuses the other. Its checks are unchanged.

**Cost.** `Placement` has two more fields, which take about ten bytes, and six more for each earlier epoch that a session still needs. `CopyState` has one more.
A recovery with `--empty` may now need an operator to make room.

**What failed.** The list holds 64 epochs at most, since a placement is written to etcd at each move and travels in many messages, and an absent session could
otherwise make it grow without limit. At an older boundary the recovery at first gave up the events before it. Keeping the rule of counts for that case would have
brought the abandoned event back. Each record's mark of what is saved does not show the ends either, because fetched history bears the marks of the time when it was fetched.

So a copy with 32 untrimmed epochs or more now [lists all their ends in its journal](../../src/protocol/schema/stored.md#records), and tells them to a broker that recovers the log
(`TheStartOfAnOldEpoch.*`). A list is not used once a forced recovery has followed it, since that may have taken another branch. It costs about seven bytes an epoch after each
snapshot, and one more field of `CopyState`. If damage also takes that list from every copy, the recovery still errs on the safe side.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
