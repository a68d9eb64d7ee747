# The check of half failures

**Status: a record of checks.** The audit was extended to partial failures, such as a hung disk, one broken link or a
restored etcd, and this is what it found.

Written from the requirements and `docs/`, by someone who wrote none of the code that it checks. It extends [the audit](audit.md):
real processes, every line that a client sends or gets recorded, and the record judged afterwards.

    tests/audit/run --secure               # CI: seven series side by side, each on its own nine brokers
    tests/audit/run --long [--secure]      # every variant of each half failure
    tests/audit/run --series etcd --load 0.1      # one series, beside 50,000 events a second

The series `crashes` is the earlier audit. In `etcd`, `stalls` and `room`, `weir status` is also asked about three times a second
through any broker, and each answer is recorded. `stalls` runs with `session_limit=10s`, so that a stall that is charged to a session
ends it. `room` gives each broker a tmpfs of 48 MiB. Hung and crawling disks come from `tests/end_to_end/slow_disk.c`, not from a device.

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

Long paths, power cuts, and one firm attacking the rest are in [the second check](#a-second-check).

Each run forges its own record in up to twelve further ways (`tests/audit/check_half.py`), at least one for each new check, and fails
unless each is caught. Binaries from before `weir status` was mended failed `status while unsafe` without any forgery.

## Violations

**1. etcd's members could differ for good.** A member that had data, and found no majority without it, was started unchecked. If
the other two had gone on from an older state, Raft could not mend its log, because it had committed entries that they never had.
It then never served, so that `weir status` stayed at 1. Or, if the terms happened to be equal, it served other keys than they did
(revision 142 against 242), and in one run a rebuild made no progress for a minute. No client got a wrong answer. It takes no more
than restoring three members from copies made a fraction of a second apart, and starting them together.

It took three steps to mend, and the audit caught the first two as too narrow. `tests/end_to_end/etcd_fork_test.py` has a case for each.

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
`tests/end_to_end/client_link_test.py` tests it.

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
strict than what it replaced, because no revocation was tried while a disk was failing. [The second check](#a-second-check) restored it.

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

## A second check

Another reader, who had written neither Weir nor the audit, listed the promises afresh from the requirements, the README and `docs/`, and
compared them with what the audit checked. That added three series, and restored the revocations. The brokers were those of `0ac4f2a`.
The summaries that the runs printed are in [`bench/results/second-check.txt`](../bench/results/second-check.txt).

    tests/audit/run --secure --seed 4             # all seven series
    tests/audit/run --series power --seed 2       # one; also far and hostile. Add --long for every variant

### The new series

- **`far`** puts one site's brokers a second's round trip from the other brokers, from etcd and from every client, at default settings.
  Brokers then die, pause, lose their disks and are cut off, and the path changes its length. Each run measures the round trip.
- **`power`** gives each broker and etcd member an ext4 file system on a loop device. A cut shuts that down without writing its cache or
  its journal. Writes are delayed by 20 to 80 ms beforehand, so that some are under way. A file that is left unflushed at each cut must be
  gone afterwards. A library preloaded into the brokers would have been no use for etcd, which makes its system calls itself. The series needs
  root, and says that it was skipped without. It cannot show torn sectors, nor a device's own cache being lost.
- **`hostile`** lets a firm with default quotas attack, five ways in turn, while the broker that it attacks dies and a successor is paused.
  All the while it also tries the honest firms' names and an operator's orders. Brokers have a `memory_limit` of 256 MiB.
- **Revocations** are now made in every series but `crashes` and `room`, also while a disk is failing or a broker is dead. `weir firm revoke` must name every broker that is dead or cut
  off from etcd, may name one whose disk is failing, must name no other, and must exit 1 just if it names any. An open connection must be cut. Each broker that
  confirmed must refuse the credential at once, and every broker must once `weir status` exits 0.

### What is promised

The first column says where. "Before" means that the earlier series already checked it, as listed above and in [the audit](audit.md).

| Source | Promise | Checked by | Verdict |
|---|---|---|---|
| README, promises | One answer to each request; no loss; exactness; order; once; nothing refused or altered is delivered; IDs; fencing; durable sessions; no silent gap | Before, and now under all the new faults | Held |
| Promises | Acknowledged means flushed: any number of brokers may lose power at once, with etcd, and again while they recover | `power_cut` | Held |
| Promises, operations | When status says that a log has two copies, the new one alone is enough after a power cut | `power_cut_once_a_copy_is_made` | Held |
| Promises, disk | A broker with a damaged disk catches up before it leads | `power_cut_damages_a_disk` | Held |
| Promises | Brokers and machines may die; old and empty disks; etcd may be down or go back; hung disks; broken links; full disks; draining | Before | Held |
| Promises, operations | Brokers, clients and commands work across a second's round trip, and a path may change its length | `far` | Held |
| Promises | A deposed primary acknowledges nothing, also while that news is on a long path | `far_primary_pauses` | Held |
| Monitoring | `weir status` exits 0 only if work flows and one more failure is safe | Before, and now in the new series | Held |
| Operations | While status exits 0, one etcd member may safely be stopped | `take_status_at_its_word` | Held for clients. **Not for `weir firm add` (4), and mended** |
| Security | `set` and `revoke` exit 0 only once all have confirmed, and name the rest. Revoking cuts connections | `revoke names the broker`, `revoking cuts connections`, `revoked` | Held |
| Security | A new entitlement ends all the firm's sessions, those that are away included, and says so | `entitlement_changes_in_a_failover` | Held |
| Security | A firm cannot name another's sessions or publishers, nor administer | `rights`, `no needless end` | Held |
| Requirements, security | Dear filters, unread deliveries, and floods of names or handshakes stall no broker and block no failover | `under_attack` | Held |
| Requirements, security | No firm brings a broker down for lack of memory | `memory`, which allows twice the limit in resident memory | Held |
| Requirements, security | Quotas charge what a filter really costs, and it is the heaviest firm that is shed | `only the heaviest firm is shed`, `exact`, `bench` | **Broken (3), and mended** |

These are promised too, and the audit still does not check them under faults: that the frames which a firm gets depend on no other firm; quarantine;
quotas other than those on sessions, events, and the bytes and work of filters; a site lost for good; renewing certificates; a broker at a new address; STOMP's
`ack:auto`, `replace` and WebSocket; the Python client; and every speed.

### Violations

**3. One firm can have honest firms shed, also after it has left.** Its filters are `(a0 = 1 OR b0 = 1) AND ... AND x IN (1,000 numbers)`, with five such pairs.
Three brokers with a limit of 8 GiB showed the cause, with no failure at all:

| | Memory that the broker counts | Entries in its summaries |
|---|---|---|
| Before | 3 MiB | 2 |
| With 400 filters, for which the firm is charged 141 MiB | 654 MiB | 891,701 |
| 5 s after its processes were killed | 456 MiB | 870,245 |
| After 110 s, and until the run ended at 240 s | 314 MiB | 2 |

So the filters took 4.6 times what they were charged, where `docs/security.md` allowed 2.5. Most of that was not given back when the firm was unloaded, and half was
not given back at all. `Door::check_memory` weighed a firm by its sessions and buffers, so this memory was nobody's, and the broker went on to shed whoever was
connected. In `hostile` it refused and unloaded firms that held a few dozen small filters. With seed 1 a broker that had no subscriptions left stayed above its limit, and kept four
honest firms out, until the audit gave up after a minute. No event was lost, repeated or misdelivered. At 512 MiB, which is the smallest default share, `weir bench`
had 1,289 changes refused. At 1 GiB no honest firm was shed.
`tests/audit/run --series hostile --seed 2 --only 0` runs that attack alone. [The mending](filter-costs.md#what-summaries-cost) has three parts, and `tests/end_to_end/firm_memory_test.py` tests them.

**4. `weir firm add` can fail when one etcd member dies.** It said `unavailable: etcd did not answer` within about a second, and did not try again, although etcd kept its
majority and the command would wait 20 s for an answer. That failed the series `etcd` once, at a step that was there before. Of 108
commands that were given just as a member was killed, 5 failed. It was an honest error and no wrong answer. The audit was left as strict as it was.

Every command now repeats its order while brokers answer `unavailable`, and so do the confirmations of `set` and `revoke`. If no broker can be
reached, it still fails at once. Revoking one credential was the only order that was not safe to repeat, since the second attempt would find no such
credential. Ignoring that would report success for a mistyped id, so a dry run comes first. `tests/end_to_end/orders_test.py` tests both.

### That the new checks can fail

Ten more forgeries of the record are tried in each run that has something for them to work on. These faults were also planted:

| Planted | Series | Caught as |
|---|---|---|
| `--set acknowledge_before_flush=true` | `power`, seed 1 | `no loss`, `ids`, `exact`, `no needless end`, `progress` |
| A build that opens its segments without `O_DSYNC` | `power`, seed 1 | `ids`, `order`, `exact`, `no needless end`, `progress` |
| The build `ec4b7d1`, from before long paths worked | `far`, seed 1 | `progress` |
| Brokers given 1 GiB while the check expected 256 MiB | `hostile`, seed 1 | `memory` |

### Runs of the second check

The machine had up to three times as much work as cores. All are secure unless marked plain.

| Series | Seeds | Result |
|---|---|---|
| `far` | 1 (a draft with seven scenarios), 2 plain, 4 | Passed |
| `power` | 1, 2 plain, 4 | Passed. A run cuts the power of about 120 disks |
| `hostile` | 1 (a draft with shorter attacks, also at 512 MiB), 2, 2 with `--only 0`, 4 | **All failed** (3) |
| `hostile --set memory_limit=1GiB` | 3, 5 | Passed |
| `stalls` | 1, 4 | Passed |
| `stalls --load 0.1 --long --only failing_disk` | 559278 | Passed. One of four revocations on a failing disk exited 1, and named just that broker |
| `etcd` | 1, 1 again, 4 | **The first failed** (4). The others passed with nothing mended, since it depends on timing |
| `room` | 4 | Passed |
| `crashes` | 4, 4 again | The first failed by the audit's fault, and the second passed |

Seed 4 ran all seven side by side, in 5 min 18 s. There `crashes` saw no session end with `data_lost`, and so failed as vacuous: `both_copies_gone` had destroyed two
disks just as a third broker was given a copy, and nothing was lost. It now waits until logs have stopped moving, and its checks are unchanged. In `failing_disk`
the move of the logs is now timed beside the revocation, which may wait 5 s for the failing broker. The limit is still 10 s from the fault.
That change had also let new clients take longer than 10 s to be served, which a second reader put back. Only the revocation's own time is left out.

## A third check

A third reader, who had written none of the code, repeated the check on the brokers of `03a8981`, after the core had been restructured and
the disk format changed. **No promise was seen broken. The audit itself had one series that could not start.** The outputs are in
[`third-check.txt`](../bench/results/third-check.txt) and [`attacks.txt`](../bench/results/attacks.txt).

| Run, secure | Seed | Result |
|---|---|---|
| `crashes`, `etcd`, `stalls`, `room`, `power`, `hostile` | 670239 | Passed |
| `far` | 670239 | **Failed** before its first scenario: `fd4e5e8` had moved a module that it imports. It passed once that path was mended |
| `stalls --load 0.1 --long --only failing_disk` | 559278 | Passed |
| `power --set acknowledge_before_flush=true`, which must fail | 1 | Failed, but with a traceback: so many clients had been ended that `power_cut` could not pick four. `--judge` on its record reports `no loss`, `exact` and `no needless end` |

The checks can still fail. Since the second check the checkers have changed only in names and comments, and every forgery was caught.
The words that the audit seeks in the brokers' logs are still written, and it still finds snapshots in the new records on disk.

The scripts that first reproduced the faults were run too, and 17 of 19 runs exited 0. The default and `control` modes of `etcd-goes-back` exit 2,
because they wait for `weir status` to exit 0 while an etcd member is dead. That member is the only problem that status names, and a copy
without that wait passes in both modes. `modify-at-quota` passes but shows little, since its filters no longer reach the default quota.

The promises [listed above](#what-is-promised) are covered as before, and so are the gaps. This is how far the audit covers what is new:

| New since the second check | In the audit |
|---|---|
| Protobuf records | Every restart, power cut and damaged disk reads them. Mixed versions, and a stored filter that a broker does not accept, are not tried |
| Charging for the memory of summaries | `hostile` passes at 256 MiB, where it found violation 3 |
| etcd's witnesses | They are replaced under faults, and etcd goes back. No scenario aims at them, or at a takeover that etcd forgets |
| Proxied client connections | No scenario cuts a native client's link. Only `broken_link` may happen to cut a STOMP gateway's |
| Freeing fetched history oldest first | `room` crashes a broker while disks fill, but does not check that any segment was rewritten |
| Quarantine | Not covered |

## A refusal that the checker did not know

The `power` series failed with seed 887460 at `7e2d562`. Just after a power cut, a broker refused a STOMP client's CONNECT with `unavailable`, "too many credentials are
being checked", and the checker took that for the end of the session. [The STOMP guide](../docs/stomp.md) allows a broker that has just started to refuse CONNECT, but the checker
recognised only the wording that names etcd. It now accepts this one too, but only as the first frame of a connection and within 5 s of some node's start.

## `numeric_headers` belongs in a series without a session limit

At 19430ab1, the series `stalls` failed with seed 2, because the listener `zenith/codes2` got `session_expired`. That listener
stays away for the whole scenario on purpose, and the series sets `session_limit=10s`. The scenario usually takes about 8 s, but
that run took 25 s to reach its halfway point, and the whole run was about half as quick as the one before it, from before the
first fault. The session expired 26 s into the scenario. The record does not say when the listener left, and the cause of the
slowness was not measured. The scenario now runs in the series `etcd`, which has the default limit. Its checks, its least count
and its two forgeries moved with it unchanged. With seed 2 both series then passed, and the scenario took 2 s with two clusters on the machine.
Why it took over twelve times as long beside six other clusters, straight after a hung disk, is an open question.
