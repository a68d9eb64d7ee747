# Snapshots that were asked for together came empty

**How it showed.** Snapshots that were each far below 8 MiB came with no rows and `quota_exceeded`.

**Cause.** The client library applied `snapshot_bytes` to all unfinished snapshots together.

**Fix.** It applies to each. The tenant's share of the gateway's memory still bounds their sum.

**Test.** `OverStomp.test_snapshots_that_are_asked_for_together_each_have_the_whole_limit`.

**Cost.** A native client may hold `snapshot_bytes` for each snapshot that it has asked for.

**Found by** an independent test of the clients.
