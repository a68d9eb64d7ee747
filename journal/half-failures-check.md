# The check of half failures

Written from the requirements and `docs/`, by someone who wrote none of the code that it checks. It extends [the audit](audit.md):
real processes, every line that a client sends or gets recorded, and the record judged afterwards.

    tests/audit/run --secure               # CI: four series side by side, each on its own nine brokers
    tests/audit/run --long [--secure]      # every variant of each half failure
    tests/audit/run --series etcd --load 0.1      # one series, beside 50,000 events a second

The series `crashes` is the earlier audit. In `etcd`, `stalls` and `room`, `weir status` is also asked about three times a second
through any broker, and each answer is recorded. `stalls` runs with `session_limit=10s`, so that a stall that is charged to a session
ends it. `room` gives each broker a tmpfs of 48 MiB. Hung and crawling disks come from `tests/slow_disk.c`, not from a device.

## Promises and verdicts

Every check of the earlier audit applies to every scenario here. Scenarios are in `tests/audit/half_failures.py`.

| Promise | Scenario | Check | Verdict |
|---|---|---|---|
| Each event reaches exactly the matching subscribers, once, in order, and nothing acknowledged is lost | All | `no loss`, `exact`, `once`, `order`, `ids`, `genuine`, `bench` | Held in every run |
| etcd may be restored, wiped or outvoted, alone or with a crash, a lost disk, a pause, a cut or a restart of all brokers. New names, firms and revocations survive | `etcd_goes_back` | The same, and `revoked` | Held |
| A member with an old or empty disk gets back in unaided, and catches up before it answers | `lone_member`, `empty_member_beside_...`, `outvoted_member_returns` | `one etcd`, `progress` | **Broken (1), and mended** |
| `weir rebuild-etcd` loses nothing, also `--without` a broker | `rebuild_command` | All | Held |
| A hung or crawling disk loses its logs within seconds (10 here) | `failing_disk` | `failing disk` | Held |
| No session is ended for a fault that is not its own | `long_etcd_outage`, `disk_hangs_and_its_partner_dies` | `no needless end` | Held |
| One broken link, one way or both, costs a few seconds | `broken_link` | `progress` | Held for native clients. **Broken for STOMP (2)**, and [since mended](client-detours.md) |
| A host may be lost with all its brokers, its etcd member and their disks | `host_is_lost` | `copies apart`, `no loss` | Held |
| Only the oldest absent session is ended for room, after a warning. With `refuse-publishes` none is | `disks_fill`, `crash_on_full_disks` | `room`, `warning`, `no needless end`, `answers` | Held |
| A STOMP header is a string, and a number too if it reads as one. JMS fields see their headers | `numeric_headers` | `headers` | Held |
| When `weir status` exits 0, any broker or member may be lost | `take_status_at_its_word` | `progress`, `status while unsafe` | Held |
| In a stall it exits 1 and names the cause | All | `status during a stall`, `status has a cause`, `status names the cause` | Held, except in (2) |

Not checked here: long paths, power cuts, and one firm attacking the rest. They have tests of their own.

Each run forges its own record in up to twelve further ways (`tests/audit/check_half.py`), at least one for each new check, and fails
unless each is caught. Binaries from before `weir status` was mended failed `status while unsafe` without any forgery.

## Violations

**1. etcd's members could differ for good.** A member that had data, and found no majority without it, was started unchecked. If
the other two had gone on from an older state, Raft could not mend its log, because it had committed entries that they never had.
It then never served, so that `weir status` stayed at 1. Or, if the terms happened to be equal, it served other keys than they did
(revision 142 against 242), and in one run a rebuild made no progress for a minute. No client got a wrong answer. It takes no more
than restoring three members from copies made a fraction of a second apart, and starting them together.

It took three steps to mend, and the audit caught the first two as too narrow. `tests/etcd_fork_test.py` has a case for each.

| Step | What was left |
|---|---|
| Stay out of the clients' sight until the keys match, if another member is serving | Members that start together, when none is serving |
| Always stay until etcd reports that it has committed an entry of its own, and the keys match | A leader that appears during the trial. A member that is ahead of it claims a full match, and its keys may agree |
| Require that report when there is a leader too | Nothing that was seen |

A forked member now takes about 30 s to rejoin, during which `weir status` exits 1.

**2. A STOMP client waits for a broken link.** The gateway is a native client of the other brokers, and only brokers' own traffic is
forwarded around a broken link. If the gateway's host cannot reach the broker that has the session, nothing is delivered (watched for a
minute), and `weir status` exits 0 with a warning about the link. Cuts by address on loopback miss this, because the gateway's connections
come from 127.0.0.1 and not from the broker's `host`. This has [since been mended](client-detours.md), and
`tests/client_link_test.py` tests it.

## Where the audit was wrong

| Seen | Why | Replaced by |
|---|---|---|
| Refusals for a full disk were not excused in the second scenario of a run | The notes that open and close that time were counted, and did not pair up | The latest note decides |
| Status did not name a paused member while two others were still starting | The failure was taken for a single one | Single only if nothing else has failed since status last exited 0 |
| `crashes`: the large `weir bench` gave no report | On a busy machine its snapshots came before it had loaded, and it was stopped while loading | The scenario also waits until it has loaded |
| `stalls`: `weir firm revoke` exited 1 while a broker with a hung disk had fallen silent | It may, and it named that broker | Nothing is revoked while a disk is failing, as when a broker is dead |
| `stalls`: logs seemed to take 14.5 s to leave a hung disk | They took 2 s. The broker then fell silent, and two calls of `weir status` waited 7 s each for it | Those calls have `--timeout 1`. The limit is still 10 s |
| `stalls`: too few forgeries had anything to work on | A failure did not count as single if another began within the next 6 s | That allowance is made only for failing disks, so more answers are checked |

Each failed run was repeated on its own seed afterwards. A second reader found five of these corrections sound. The fourth is less
strict than what it replaced, because no revocation is now tried while a disk is failing.

Two things were noticed and left alone. Under the larger load a broker whose reads hang fell silent after handing over its logs, probably because
`slow_disk.c` holds up even reads from the kernel's cache. And in that failover `weir status` once also said that writes at the new,
healthy primary were "waiting for its own disk".

## Runs

The machine had between one and five times as much work as cores.

| Code | Series | Seed | Result |
|---|---|---|---|
| Parts of the work, before they were merged | `etcd`, secure | 2 | A rebuild that did not finish (1) |
| Step 1 | `stalls --long` secure; `stalls --load 0.1`; `room` secure; `room --long`; `crash_on_full_disks` twice; `etcd --load 0.1` secure | 11; 12; 13; 24; 1, 2; 23 | Passed |
| Step 1 | `etcd --long`, secure and plain | 21, 22 | **Both failed** (1) |
| Step 1 | A draft of `outvoted_member_returns`, with all members starting together | 1 to 4 | **All failed** (1) |
| Step 2 | That draft; the same two `etcd --long` | 1, 3; 21, 22 | Passed |
| Step 2 | `etcd --long` with one more scenario, and so in another order | 21, 22 | Secure passed. **Plain failed** (1) |
| Step 2 | All four, secure, in 7 min 52 s | 847200 | Three passed. `crashes` failed by the audit's fault |
| Step 2, everything merged | All four, plain, in 6 min 48 s | 711235 | Three passed. `stalls` had too few forgeries |
| The same | `crashes` secure; `etcd --load 0.1` secure | 847200; 125569 | Passed |
| The same, and step 3 | `stalls --load 0.1`, secure | 559278 | Failed twice by the audit's fault |
| Step 3 | `etcd --long`; `etcd` secure; `stalls`; `stalls --load 0.1` secure | 22; 119094; 711235; 559278 | Passed |

A series checks 55,000 to 190,000 acknowledged events, 160,000 to 720,000 owed deliveries, and 200 to 1,100 answers of `weir status`.
With `--load 0.1`, `weir bench` checks about 25 million deliveries more. `crashes` and `room` were not run again after step 3, and the four
were not run side by side on the last commit. A seed fixes the faults and not their timing, so the regression test is the better evidence for (1).

## A later failure of the audit

At `ceb33be`, the series `crashes` failed with seed 902771. A session was deleted just as its group changed hands, so its process was sent
elsewhere. The audit opened the name again 9 ms later, before that process had found the new primary. It was then told `fenced`, which was
true, where the audit expected `session_deleted`. No broker can tell the two apart once the name has been used again. The audit now lets the old
process end before it reuses the name, and still accepts only `session_deleted`.
