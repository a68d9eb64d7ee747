# One lost disk lost a log just after a takeover

**How it showed.** The link between a log's two holders broke, and the backup noticed first. It brought a third broker into sync, had etcd record
the new pair, and then lost its disk. The log waited for ever. Only `weir recover --empty` ended that, and every session was then lost, although only one disk had failed.

**Cause.** The third broker had not yet heard that it was the new backup, so it reported its copy to the primary that it knew of. That one had not yet
noticed the broken link, took the log for settled, and told it to discard the copy. Both named holders were then empty.

**Fix.** A primary lets a copy go only once its backup has answered a probe that was sent after the report came. A backup that still follows has proposed
nothing. The answer names the report, and is ignored by a broker that has followed any source since it reported.

**Test.** `AnUnannouncedTakeover.IsNotUndoneByTheFormerPrimary` and `.IsNotUndoneByALateAnswerOrByAnEarlierBuilds`.

**Cost.** A spare copy is discarded one round trip later. `CopyReport` and `DiscardCopy` each have one more field. While the primary is of an earlier build, a
broker that has been its learner keeps its copy until the placement changes.

**Found by** an independent tester of the core, with random faults under load.
