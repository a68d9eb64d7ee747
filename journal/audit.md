# The audit

**Status: stands.** A black-box test records everything that real clients send and receive under faults, and then checks each
promise against that record. It was later extended to [partial failures](half-failures-check.md).

Tests that are written with the code share its blind spots. This one was written from the requirements and `docs/` alone,
with a checker of its own, and the code was read afterwards for what the documents had not thought of.

    tests/audit/run [--secure] [--seed N] [--set NAME=VALUE]      # about five minutes; needs unshare, ip and nft

This page is about its series `crashes`. The other six are [half failures](half-failures-check.md).

It runs nine brokers and three etcd members in a network namespace, under `weir bench` at 0.004 of full scale. Two firms
have 9 `weir pub`, 10 `weir sub` that keep changing their filters, and 2 durable STOMP subscribers. Every line that they
send or get is recorded with its time, and the record is judged afterwards. Buffers are set small so that they overflow.

## What is promised, and how it is checked

Checks are named as a failure prints them. Scenarios are in `tests/audit/scenarios.py`, and all checks apply to all.

| Promise | Check | Hardest scenario |
|---|---|---|
| Each request gets one answer, in order. Valid ones succeed, and the others are refused | `answers`, `exact` | `blackout` |
| Acknowledged means saved. What is owed arrives, and before the next change's answer | `no loss` | `two_deaths`, `blackout` |
| A change takes effect just at its answer, and a delivery lists just the subscriptions that accept it | `exact` | `subscribers_die_with_their_edge` |
| Of a dead process's unanswered changes, some first few took effect, and all that follows agrees | `exact` tries each count | the same |
| A session keeps its subscriptions and gets what it missed | `exact`, `no loss` | `clients_restart` |
| Each publisher's order, across restarts at either end | `order` | `clients_restart` |
| No repeats within a process, nor after a clean close | `once`, `clean close` | `overlapping_faults` |
| Nothing is delivered that was refused, altered or never sent | `genuine` | `site_cut_off` |
| An ID names one event, and rises | `ids` | `blackout` |
| A second process fences out the first, which is told | `fencing` | `second_processes` |
| A broker may stay dead, and then another | `progress` | `two_deaths` |
| An old or empty disk catches up before it leads or answers | `no loss`, `ids`, `exact` | `old_disk_first` |
| Any number may crash, pause or be cut off at once | all | `overlapping_faults`, `site_cut_off` |
| Without etcd, existing clients carry on | `progress` | `etcd_without_quorum` |
| A slow subscriber catches up from the logs, and nobody waits for it | `no loss`, `progress` | `stopped_subscriber` |
| One that never catches up still has its changes answered | `progress` | `crowded_edge`, but only when the recorder is slow |
| Joining, draining, retiring and restarting end no client | `no needless end`, `bench` | `join_and_retire`, `rolling_restart` |
| A gap is never silent: the session ends, and says so until it is deleted | `no silent gap`, `no loss` | `expiry_and_deletion` |
| With both copies gone, those affected are told and the operator has a way on | the same | `both_copies_gone` |
| Firms may use the same names. Entitlements bound both directions, and IDs hide names | `firms`, with `--secure` | all |
| All of this holds on an edge with so many clients that a second thread writes to them | all | `crowded_edge`; every one with `--set courier_writes=1` |
| A client that was given one broker outlives it | `progress` | `sole_contact_dies` |
| A temporary session is deleted when it expires. Its process is told, and a later one starts afresh | `no needless end`, `exact` | `temporary_session_expires` |
| A quota holds across the cluster, and a failover takes nothing away | `no needless end`, with `--secure` | `quota_through_a_failover` |
| A firm publishes no faster than its quota and the slack, through a crash and a pause, and nothing is refused or lost | `quota`, `answers`, `no loss`, with `--secure` | `publishing_quota_through_faults` |
| A broker refuses the folder of another broker or cluster, says why, and alters none of its files | `folders` | `foreign_folders` |
| Subscriptions come back from snapshots that were written in many parts | `bench`, with 200,000 filters | `blackouts_among_many_filters` |
| A durable STOMP subscriber that acknowledges loses nothing | `no loss`, `order`, `once` | all |

These are promised too, and left to other tests:

| Promise | Where |
|---|---|
| A power cut loses nothing acknowledged. SIGKILL spares the page cache, so this series cannot see a missing flush | The series `power`, and the simulator |
| An event is on one disk before it is delivered, or on two if so set; a move goes on without etcd | The simulator |
| A flush that has returned survives a power cut, on real file systems | `src/runtime/disk/power_cut_test.cpp` |
| Damaged files; leaving a full disk; trimming; summaries draining; no deposing in a loop; a site lost for good | The simulator |
| A malformed batch costs its link and no event | `tests/sim/stories/malformed_batches_test.cpp` |
| Brokers refuse the peers and the roster of another cluster | `tests/sim/stories/identity_test.cpp` |
| A reader that is always behind has its changes answered, and a stream that is out of reach holds up no other | `tests/sim/stories/catching_up_test.cpp` |
| Overload pushes back on publishers, and everyone reconnecting at once converges | `src/client/requests_test.cpp`, `Session.OfAWholeFirm...`, `bench/load/recovery` |
| The selector language; bad input | `src/matching/filter`, `tests/end_to_end/bad_input_test.py`, the fuzzers |
| Every queue has a limit, and no client harms another | `tests/end_to_end/hostile_client_test.py`, below |
| TLS, rights, revoking and the other quotas | `tests/end_to_end/security_test.py`, `tests/end_to_end/firms_test.py`, `tests/*quotas_test.py` |
| STOMP's receipts, `replace` and errors; Python; monitoring | Their tests in `tests/` |
| Failover times, and all other speeds | `bench/` |

What no test checks under faults is listed in [the final check](final-check.md#still-open).

## That it can fail

Each run forges its own record in sixteen ways, and fails unless each forgery breaks the promise named for it. It also fails
if it saw too little: too few owed deliveries, races, deaths with requests in flight or endings of each kind, or a cut that
dropped no packet. The checks `quota` and `folders` judge a scenario's notes, so for them it is the notes that are forged.

Three of the simulator's planted bugs were built into real brokers, for one run each of five scenarios. `narrow_before_swap`
and `acknowledge_with_one_copy` were caught as losses. `acknowledge_covered_change_locally` was **not**: its race is too
narrow on loopback, so that one rests on the simulator.

## Runs

Seeds 1, 2 and 4 to 14 passed, the even ones with `--secure`, on a machine with two or three times as much work as cores.
Seeds 1, 2 and 4 passed only after the corrections below, and seed 3 was a partial run. Seeds 11 to 14 ran on `e73e015`,
after all the fixes on this page. Each of those four checked 54,000 to 60,000 acknowledged events, about 9,000 acknowledged
changes, 175,000 to 220,000 owed deliveries and 30,000 or more over STOMP, besides the 250,000 or so of `weir bench`.

Later runs, and the faults that they found, are in [the final check](final-check.md).

None of those seeds showed a wrong answer from Weir. The audit itself was wrong four times, apart from plain slips:

| Seen | Why the audit was wrong | Replaced by |
|---|---|---|
| Seed 1: a stopped subscriber died of SIGHUP | Its process group was orphaned when the calling shell left | Each process has its own session |
| Seed 2: STOMP's CONNECT was refused with `unavailable` just after a blackout | Refusing new work during a failure is allowed | Allowed only as a connection's first frame. All that is owed must still come |
| Seed 2: a forgery went unreported under its own name | A deleted answer shifts the rest, which need not break `answers` first | An answer to the wrong change |
| Seed 4: the stopped subscriber never fell behind | Its group went home after the last scenario, so it was absent instead | Roles settle first. It must still be seen to fall behind |

## What reading the code found

Faults had been tested thoroughly, and clients that are merely rude had not. Each of these has a test in
`tests/end_to_end/hostile_client_test.py` that failed before its fix.

| One client could | Because | Fix |
|---|---|---|
| **Stop a stream**, with one 4 MB frame of 800,000 empty events | Each gains its publisher's name in the log. The entry outgrew a peer's largest frame, so the backup dropped the link each time it was sent | At most 65,536 events in a frame. Entries end at a size, also during a hand-over (`core/log/append_queue.h`) |
| **Stop a session group**, with 200 filters of 500 KB confirmed at once | The same: a turn's changes made one entry | A window has at most about 1 MiB, and entries end between windows |
| Hold a broker in turns of 11 to 14 s, by never collecting its refusals | Each request went through all of them | Binary search |
| Grow a broker's memory without limit, by asking and never reading | Only deliveries were limited | A client with twice `client_backlog_bytes` unread is not read |
| Fill the disk's reserve, by marking events as resent | The mark was believed | It counts only for IDs that a change of epoch may have lost. That still leaves a million events after each |

A stream's advertisement is now limited to about 1 MiB as well. The guess was that it too could outgrow a frame, but two
attempts failed to make it.

A firm could also use up a broker's memory with unanswered changes, or with sessions. Both have
[limits](../docs/limits.md#limits-at-each-broker) now.

## The simulator's own corrections

[Three of its checks](bugs-found-by-simulation.md#where-the-simulator-was-wrong) had been replaced by their author.

- **The bound on disk use: sound.** "No log keeps any entry" is the promise itself, and stricter than the old guess. The
  count of segments copies the rule in `Chain::wants_snapshot`, so it shows that the rule is kept rather than that it is
  wise, and it grows with the largest snapshot. No promise names a size, and leaked segments still fail it.
- **The exemption after a clean close: too wide.** The promise excuses only an event that had to be sent again after a
  power cut. The checker excused every event in flight at the close, in any run, and those are the likeliest to repeat. It
  now also requires that two brokers crashed while the event was in flight. 20,000 seeds pass under the stricter rule.
  It has been [narrowed again](final-check.md#the-second-round) since.
- **Making the others active before a drain: sound.** It changes the setting and no check: the drain must still finish,
  with two copies of every log. Nothing promises that a drain finishes with nowhere to go.

## A temporary session's successor

One run at fd2ba9be failed the rule `exact`. A scenario had happened to stop the subscriber with a temporary session, and started another in its place. That rightly got a new session, but the checker expected
the old one's filters. The workload now records such a successor as a new session, which must have none of them.

That cannot hide a wrong answer. The successor is `weir sub` without `--session`, which draws a new name, so no broker could connect it with the old session. The checker now demands more of it, not less:
any event under an old filter would break `exact`.
