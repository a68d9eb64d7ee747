# A client that came back from a restore drill stopped every live session

**Replaced** by [a key for each copy](../drill-has-its-own-key.md).

**How it showed.** A backup was restored elsewhere, while the cluster ran on. A client used the copy, and then failed over to the original. Every session and sequenced name there was told `data_lost`.

**Cause.** Its receipt is genuine, and names a start that the original lacks. That once concerned one log, and later [counted for all](noticed-restore-is-hidden-by-the-logs-that-no-running-client-used.md).

**Fix.** The membership counts how often all brokers have come up at new addresses at once, and the id of each start carries that count. A start that has a higher count than the log's latest, and is later too,
is a copy's. It shows no loss. The process that brings it is told `data_lost`, and nothing else changes, not even the live session of its name.

| Rejected | Why |
|---|---|
| Ignore every start that is later than the log's latest, or that falls while the log was running | A machine that has just been restored may have a slow clock, and then a real loss looks the same. `PartialRestore.UnderASlowClock...` guards that |
| Give a copy its own key for receipts | If the cluster really moves, and an earlier backup is then restored, no receipt could show the loss |

**What no fix can mend.** If the original has started from its disks since the copy did, take a second run: the copy was the cluster, and the operator went back to the old machines. The bytes are the same, and
that loss must be told. A copy at the same addresses, on a network of its own, likewise looks like a restore under a slow clock. Clients of earlier releases have no receipt, so their word still counts.
If the original has itself moved since the backup, the counts are equal, and the copy looks like an earlier restore that a slow clock has followed.

**Test.** `test_clients_that_come_back_from_such_a_copy_stop_nobody_in_the_original`. `RestoreDrill.*` show the rest, and are expected to fail.

**Cost.** One more field in the membership. What a copy acknowledged is not reported to the original's absent sessions, if the original ran throughout.

**Found by** an independent test of the fix for noticed restores.
