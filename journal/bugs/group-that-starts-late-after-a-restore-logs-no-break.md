# A session group that started late after a restore logged no break

**How it showed.** Its holders were down until the lost names had been cleared, or for a day. Its sessions then got events under filters that they had replaced. If a stream was down for a day, no other log heard of the restore at all.
The opposite happened too: a group that was newer than the restore told its sessions `data_lost` at its first restart.

**Cause.** A group had no record of whether it had dealt with a restore. So the time of day and the lost names stood in for one.

**Fix.** Every group logs `RestoreNoted` when it first hears of the restore, with a break if it has started since the backup. A [suspected restore](feed-that-is-waiting-for-a-restore-publishes-its-numbers-twice.md) waits for the last stream, however long.

**Later.** If the late log was the only one that showed the restore, [the others were still not told](only-log-that-shows-a-restore-starts-late.md).

**Test.** `LateNotice.AGroupThat...`, `LateNotice.SoDoesOne...`, `LateNotice.AStreamThatStartsDaysLater...` and `tests/model/notice.pml`.

**Cost.** One entry in every group for each restore. If one log goes back while every stream is down or has just restarted, that counts as a restore of everything, however late those streams return.

**Found by** the developers, while they made [one log's break count for all](noticed-restore-is-hidden-by-the-logs-that-no-running-client-used.md).
