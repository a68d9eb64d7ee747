# Copies in two sites

**Problem.** Both copies of every log were in one site. With a site cut off, no filter could change anywhere, since a fence must pass every
stream. Losing the site for good lost its sessions and events, and ended every other session with `data_lost`.

## Where the copies go

Network time alone, in ms, for round trips of 2 (A-B), 16 (A-C) and 18 (B-C). These are computed, and only the chosen row was built.

| Scheme | An event from C to C | From C to B | A change in A, B, C | Verdict |
|---|--:|--:|---|---|
| One site | 0 | 9 | 16, 18, 18 | Stays a mode |
| Each stream in its own site, its backup in the nearest other | 16 | 25 | 34, 36, 36 | C's streams slow every fence |
| The same, and the backup forwards | 16 | 9 | 18, 20, 34 | Needs a second sender, and fences that ask both holders |
| **All streams in the near pair** | 18 | 11 | 6, 6, 36 | Within 2 ms of the best, and changes only placement |

A session group's primary stays with its clients, and its backup is in the nearest other site.

## One rule

`Layout`, `HolderSelector` and `MovePlanner` already kept copies on different machines, separated them when they were together, and moved a primary
within a machine by way of its backup. All of that is right for sites too, so "machine" became "failure domain", and switching modes needed no code.
The one difference is that a machine may be shared as a last resort, and a site may not. `Layout::may_pair` says so. `PlacementChange` refuses a
learner that fails it, drops one if the mode changes meanwhile, and asserts it in `propose`. So a site that is cut off finds no learner.

## How brokers agree on the mode

| Option | Verdict |
|---|---|
| Each broker goes by its own setting | During a rolling restart two holders would pull a log opposite ways |
| The setting counts at founding, and a command changes it | A plan that says one thing and a cluster that does another |
| Each records its setting in the membership, and all must agree | One dead broker blocks a switch |
| **The same, and the majority decides** | Chosen. A broker with a stale file changes nothing, and status names it |

The first version recorded the setting while enrolling. A round that switches modes under faults then hung in 4 of 1,500 seeds: a rebuild of etcd waited for a
broker that could not enrol until the rebuild had ended. It is now recorded afterwards.

## Which sites are near

The first broker of each site records its round trips in the membership, so the layout stays a pure function of that. Writing them once was simpler,
but a cluster founded during a network fault would keep a bad layout for ever. They are measured all the time, and replaced only if the shortest of 30 s
differs by a quarter and 2 ms. The same margin makes 16 and 18 ms equal, so C's backups spread over A and B. On one machine all sites are equal, and streams stay at home.

## Results

- One of three sites frozen for good at half of Tidewater's load, on 9 brokers with TLS, in one run on a busy machine: the longest delay was 1.6 s, with nothing wrong.
- `bench/load/sites` at a fifth of Tidewater's load, in turn on a busy machine, in ms. The p99 is over 25, so `one-site` stays the default:

  | | Delivery p50 | Delivery p99 | Change p50 | Change p99 |
  |---|---|---|---|---|
  | One site | 7.3, 9.7 | 22.5, 24.6 | 37, 41 | 51, 54 |
  | Two sites | 16.9, 13.3 | 33.8, 27.6 | 42, 36 | 100, 90 |

- The same load and distances, with site A frozen for 7 s and then woken (`--freeze 0`), one run each on a busy machine. A is the worst to lose, since it holds half of every stream.
  Nothing was wrong in either. The return is not free: all of A's groups go home in the same two seconds.

  | Brokers | Longest delay | p99 while A is away | Worst second's p99 as it returns | Afterwards |
  |--:|--:|--:|--:|--:|
  | 9 | 1.5 s | 46-50 ms | 803 ms | 22-33 ms |
  | 30 | 3.4 s | 86-117 ms | 885 ms | 31-42 ms |

- At full load [on 27 machines](threads-on-27-machines.md#copies-in-two-sites), it added about 5 ms to the median. The machines were too noisy to show what it adds to p99.
- `weir_sim --sites` passed 2,499 of its first 2,500 seeds. In the other, a drain had left two sites in service, and no set of witnesses survives the loss of either.
  The round now requires three, and `weir status` says what a loss would cost with two.

**Not done.** Logs that go home after a site returns are not paced, beyond the order in which a broker sends snapshots. Status does not check that
the remaining sites have room for the lost one's sessions.

## An outage with copies in one site

A session that resumed got nothing until its fence had passed on every stream. That fence only shows from where the *live* flow covers the session's filters,
and it does so stream by stream. So after one `heartbeat_timeout` the session joins without it. Its replay group reads each stream once the fence has passed there,
from the log up to that point, and the session stays behind until all have. Joining at once was not tried: in an ordinary failover it would split one shared replay into many.

A change must still wait, since nobody can tell a dead stream from one that is cut off and acknowledging. The edge now says so, in two optional fields of a
heartbeat. A new frame would have needed a new version of the client protocol, and a field of `Answered` would have been on every change's path.

## A frozen site that was given up

With `one-site`, both holders of a log woke from a freeze, agreed with each other, and acknowledged events in the moment before etcd's watch deposed them.
A primary that finds it has not run for 3 s now reads its placement before it commits. If etcd does not answer in as long again it goes on, because events must not
depend on etcd. So the rule does not cover a site that is cut off as well, or a virtual machine whose clock stood still. No rule could cover the first.
