# An authority that had been renewed still ended on its old date

**Found by** a review against other systems' bug reports.

**How it showed.** The authority's certificate was signed again with the same key, and the nodes got SIGHUP. `weir status` stopped warning. From the old date etcd refused every new connection, so a broker that restarted admitted nobody.

**Cause.** etcd reads its own certificate for each connection, but the authority only when it starts. The client library also read it only once, so a subscriber that had run since before the renewal could not have connected again.

**Fix.** The watchdog restarts a member whose authority has changed. Members take turns by a key in etcd, and only while all others serve. A client looks at the file's time whenever it dials, and keeps what it has if the file is unusable.
The warning no longer says that `weir plan` renews the authority.

| Option for etcd | Why not |
|---|---|
| Go on warning until an operator restarts it | The outage is still the default |
| Restart at once | The files reach all hosts together, so the majority would go too |
| Wait some seconds for each earlier name | Files that arrive in another order make the restarts meet |
| Wait for the turn without limit | With a member down, the others would wait until the old date. So they wait a minute, and not at all once that date has passed |

**Test.** `test_etcd_takes_up_a_renewed_authority_one_member_at_a_time` and `test_a_new_authority_is_brought_in_without_a_restart_by_hand...`.

**Cost.** `weir status` shows a risk while a member restarts. With one member down, etcd stops for a few seconds. Each dial of a client makes two more system calls.
