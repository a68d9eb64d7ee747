# A deposed edge went on delivering to a session's old process

**How it showed.** The promise check's rule `order` broke in `random_partition`. An edge was cut off for 2.5 s, its group failed over, and a new
process took the session and changed a filter. When the partition ended, the old edge heard from its relays before it heard that it had been
deposed. It sent the old process `feed0:5644`, while the new process had `feed0:5619`, which only the new filter accepted.

**Cause.** Acknowledgements and fences need the backup, but deliveries needed nothing. A primary without a backup sent its sessions away only after
up to four times `heartbeat_timeout`.

**Fix.** An edge takes events only under a lease, which its backup renews in every heartbeat, and a new primary makes new processes wait until the
lease has ended. So the old process gets only events that were committed before the new one opened the session. The new one is owed those under the old
filters, before any change of its own is answered. An event that arrives outside the lease waits for a question that was asked late enough, so a slow
link to the backup delays events but never stops them.

**Test.** `DeposedEdge.*`, with a slow takeover and a quick one. `EdgesLease.*`, `EdgeWithTwoGroups.*` and `UnconfirmedGroup.*` check that deliveries go on
where they can. A deletion does not wait as a new process does, and need not: the edge's last confirmed question is older than the takeover, so it takes
no event that is published after the deletion (`DeposedEdge.DeliversNothingThatWasPublishedAfterTheSessionWasDeleted`).

**Cost.** One small message each way in every heartbeat, for each session group. No latency while the backup answers within two heartbeats. When it
does not, all of that edge's sessions wait until it does or is replaced. If that takes more than four times `heartbeat_timeout`, the group's sessions are
sent away so that other groups can go on. A new process waits until a group's primary has led for four heartbeats (600 ms). No format changes.

**What failed.** Asking the backup before every delivery would need no clock, but would add a round trip to every event, and let each long turn of the
backup delay the edge's subscribers. The lease instead assumes that one broker's clock does not run a third faster than another's. That assumption was
[a bug of its own](slow-clock-prolongs-a-lease.md), so the edge now does ask, and the costs above have grown.

**Found by** the promise check.
