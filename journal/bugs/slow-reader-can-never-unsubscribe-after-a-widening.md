# After a widening, a slow reader could never unsubscribe

**How it showed.** A session read more slowly than its events came, and unsubscribed a busy feed in order to catch up. That was never answered.

**Cause.** It came with [renewed snapshots](last-values-silently-lack-the-keys-that-a-wider-entitlement-adds.md). The library's own change was first in line, and the streams had forgotten the values
at the session's offsets. So it started again for ever.

**Fix.** The library's change has an op of its own. If it is too late, it takes effect without a snapshot, which stays owed, and the broker asks for it again once the session is live.
Asking only live sessions in the first place is not enough, since a slow reader is live until its backlog is full.

**Test.** `test_a_new_snapshot_holds_up_no_change_and_comes_once_the_session_has_caught_up`.

**Cost.** One more op in the client protocol. A session that never catches up never gets the added keys.

**Found by** an independent test of keys and the clients.
