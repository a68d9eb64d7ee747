# The final check

**Status: a record of five rounds of checks, from commit `9e95a12` to `b399aeb`.** In spite of the title,
[later checks](half-failures-check.md) followed and found more, so "the last code" and "Still open" below describe `b399aeb`.

The promises were checked once more after the last fixes, by someone who had written neither the code nor its tests. Raw
lines are in `bench/results/final-check/`. The machine had about twice as much work as cores throughout. There was a
[second round](#the-second-round) after the work on speed, a [third](#the-third-round) after its fixes, a
[fourth](#the-fourth-round) after more work on speed, and a [fifth](#the-fifth-round) on the last code.
[What is still open](#still-open) comes last.

## What ran

| Commit | Check | Result |
|---|---|---|
| `9e95a12` | Simulator, seeds 1 to 100,000 | **2 failed**: 35791 and 94250, both [closed since](#left-open-and-closed-since) |
| | Audit, secure and plain | **Both failed**, on the reason given for a refusal |
| | Referee, 8 plain and 4 secure | Passed |
| `adc3916` | Audit, secure with the seed that had failed, and plain | Passed |
| | Referee, 14 plain and 6 secure | Passed |
| | The README, from a clean clone | `make demo` passed. **The example hung** once `a1` was killed |
| `2385acd` | The README's example; secure audit; referee, 2 plain | Passed |
| | Simulator, seeds 1 to 50,000 | **2 failed**: 11078 and 12717 |
| `594b484` | Secure audit; referee, 2 plain | Passed |
| | Simulator, seeds 1 to 50,000 | **1 failed**: 12717 again |

Half of the referee's runs had `weir bench` in the background. No run lost an acknowledged event or change. Any change to
the broker reshuffles a seed, so one that passes at a later commit proves nothing: 35791 and 94250 did before they were fixed.
Both of the first two long runs found something new, so more faults of this rarity are to be expected.

## Fixed

- **A broker that was waiting for etcd hung up without a word**, so STOMP and `weir status` said "cannot connect" of a
  broker that was up. It now says why.
- **Commands looked for only the first broker of `weir up`.** With that one killed, `weir pub` had nobody to ask.
- **A backup could take over before its own copy was on disk** (seed 11078: a damaged disk, a crash and two power cuts
  everywhere). The placement then named two brokers without the log, which waited for an operator. It now flushes first.
  Older entries that were fetched behind turned out to [matter too](replication.md#after-a-restart). Each case has a story.

## Left open, and closed since

| Seed, at | What happens | What was done |
|---|---|---|
| 35791, `9e95a12` | etcd goes while a primary is moving to a new backup. The old backup, after a broken link, recruits that same broker. It seems that the primary's proposal is undecided, and its recruit gone, so nothing commits without etcd | The primary [pairs with it again](replication.md#a-proposal-that-stays-undecided) |
| 94250, `9e95a12` | Both holders lose power. A restarted subscriber with a new filter gets a republished event, after a later one that its last process had | Events are delivered only once they are [on a disk](flush-policy.md) |
| 12717, `2385acd` | A usurping process is dropped, and the one before it is told `session_expired`. `Workload::all_present` waits for the dropped one to be told too | The simulator's fault. It now starts another process, which must be told |

## Were the corrected tests as strict?

| Correction | Verdict |
|---|---|
| Audit: each process has its own session | Yes. No check changed |
| Audit: STOMP's first frame may be `unavailable` | **No.** Any reason was excused, even "no room", as after a leak. It must now be etcd, which found the first fault above |
| Audit: a different forgery for `answers` | Yes. It must still be caught under its own name. No forgery tries a missing answer |
| Audit: roles settle before a subscriber is stopped | The checks are the same, but the case that it had stumbled on was dropped. `stopped_while_its_group_moves` now does that on purpose, and passes |
| Simulator: a repeat after a clean close needs two crashes | Stricter than before. Still wider than the promise, since any two crashes count |
| Simulator: a drain is ordered again (seed 84793) | The diagnosis was right, but **the cure was too wide**. With a broker made to forget every other order to drain, 0 of 200 seeds failed. The order is now repeated only for each late order that may have undone it: 19 of 200 fail, and 84793 passes at its own commit |

## The documents

Every test that `docs/promises.md` names exists, and the limits in the other pages that were compared with the code agree
with it. These did not, and were corrected:

- Repeats after a clean close, and the hole in order, were put down to power cuts. Killing both holders does the same,
  since entries wait in the process until a flush.
- The audit was said to check every promise. It cannot see a power cut, a damaged file or a full disk.
- Not mentioned: that both copies may be on one machine, that a firm can use up a broker's memory, that STOMP's CONNECT may
  be refused, and `entitlement_changed` among a session's endings.

[The audit's list](audit.md) of promises is sound. It leaves out these, for which no check under faults was found: renewing
certificates; replacing an etcd member; an upgrade between two different builds; a broker that comes back at a new address;
STOMP's `ack:auto` and its publisher order across connections. The audit also excuses `fenced` on any STOMP connection.

## After the check

CI then failed `test_every_broker_in_turn_can_lose_its_disk`, and so did 1 of 96 repeats under load. A broker started right
after its predecessor's SIGKILL found the port still held, by threads that had not yet gone, and exited. It now waits up
to three seconds for its ports. The test was not changed.
With that, 224 repeats of 224 passed.

The two test changes above were then read by someone else. The audit's is at least as strict. The simulator's is stricter
overall, with one new leniency: a drain may be ordered again while the broker is still draining, which could nudge a stalled
one. Both conditions are now required.

At `d768fcb`, after these last fixes, the secure audit passed, as did the referee on seeds 237364 and, under load, 77472,
and simulator seeds 1 to 1,000.

## The second round

The work on speed changed how events are encoded, paced, flushed, replayed and matched, and how the generator checks them.
Someone who had written none of it then checked again. The machine had three or four times as much work as cores.

| Commit | Check | Result |
|---|---|---|
| `172cfcf` | `.ci/run`, from nothing, 23 minutes | **Failed**: a benchmark did not link, and `promtool` rejected a metric. The sanitizers, fuzzers and models found nothing |
| | Audit with four new scenarios: a part, plain, secure | **All three failed**, on the reason given to a temporary session |
| | Referee, 12 fresh seeds | Passed |
| `3ffb7b6` with the change of `603ff2e` | Audit with the seeds that had failed, secure, and plain with `courier_writes=1` | Passed |
| | Referee, 8 fresh seeds | Passed |
| | Simulator with the checker of `e33261c`, seeds 1 to 20,000 | Passed |
| `e33261c` | `.ci/run`, on earlier builds, 14 minutes | Ten stages passed. **The secure audit failed**, which led to [the third round](#the-third-round) |
| | Audit, plain, with the default settings | Passed |

The referee's 20 seeds were all that were drawn, with every fault, and half had `weir bench` in the background. No run of any
kind lost, repeated, reordered or misdelivered an event.

**Fixed.** A temporary session that expired while its process was paused, and whose edge then died, was told `session_deleted`,
as if an operator had done it. No record of it is left, so the next edge now goes by its name and says `session_expired`
(`Session.ThatIsTemporary...`). The link and the metric's unit were mended, and five files that clang 14 rejected.

**The second thread for writes** had a unit test and no record under faults. In `crowded_edge` 20 subscribers take everything
from one broker without TLS, and the thread must be seen to start. Four stop reading until they fall behind, three die, and then
a stream's primary and the edge are killed. `--set courier_writes=1` uses that thread in every scenario.

### Were the changed tests as strict?

| Change | Verdict |
|---|---|
| `b3c6ef5`: the trap of reused positions sets `flushes_before_delivery=0` | The same story and checks, which the new default cannot reach. That **left the default without the trap**, so a story now loses the one disk that had the events |
| `68a6f0c`: one story of a full disk became five | Stricter. Refusal is still required with either holder full, now after 20 s as well, wherever there is nowhere to move |
| `91c8dbf`: an ended session's next process; a repeated drain | Both stricter |
| `ad0ee93`: a stalled move waits for earlier silences first | Sound. It had demanded a failover without etcd, which is not promised. No check changed |
| `ce7a4d5`: simulated brokers are strained for a fifth of each second | More is covered, for longer than `events_first`, and no limit was eased. All brokers are strained at the same moments, though |
| `ffa9586`, `5798d28`: the disk's tests | Stricter: they read the file rather than the process's own memory, and some simulated reads must now wait |
| `df683c9`: a quiet broker's file may be 512 KiB, from 128 | **Looser**, because the least step of growth was raised from 64 to 256 KiB on purpose. It still fails if the segment is given its whole size. Left |
| `1b63188`, `3a2cd6b`, `b9fda36`: the tap's fixture; `c1f7b70`: a frame's new form | No expectation changed |
| `34fb7aa`: `pending_bytes` in four tests is an eighth | The same limit, which is now multiplied by eight without security |
| `e8c77d9`, `1a9702f`, `da768d5`, `0737fab`, `856a6c7`, `0053069` | They follow a new interface. The batch test now tries every size |
| The generator: when latency is read | Never before the hand-over: after at most 32 events, and after each look at the sockets. It runs from when the event was due |
| The generator: checks made later | Every delivery and answer is written down in order, and checked as before. Each thread finishes its backlog before it ends, and the audit of completeness waits for the threads |
| The generator: publishers' answers are timed in batches | An acknowledgement may seem later by one look at the sockets, so slightly fewer events are provably owed. It cannot convict wrongly |

**The excuse for a repeat after a clean close is narrower.** Any two crashes used to do. The simulator now also requires that as
many disks were damaged, while the event was in flight, as it had to be flushed to. The audit no longer excuses a blackout, only
the crash with an old disk. No test had tried `flushes_before_delivery=2`; a story does now, and one simulated run in eight.
That story's first draft was wrong: it took a slow disk's delay for fixed, when it is drawn. As it stands it fails with the setting at 1.

## The third round

The second round's failure was a session that read 250 events a second, of 330 published. It was never live again, and only a
live session had its changes answered. `7122a85` opens a window as soon as the replay is beyond the change's fence. A third
checker then ran everything again, with about twice as much work as cores.

| Commit | Check | Result |
|---|---|---|
| `7122a85` | Audit, secure, with the seed that had failed (817390) | **Failed again**, in the same place |
| | Audit, secure and plain, fresh seeds | Passed |
| | Referee, 20 fresh seeds; simulator, 35,000 fresh seeds | Passed |
| | The README, from a clean clone: the demo, the example, `a1` killed | Passed |
| With the change of `842499a` | Audit: secure with 817390, secure and plain with fresh seeds | Passed |
| | Referee, 20 fresh seeds; simulator, 100,000 fresh seeds | Passed |
| | `.ci/run` in that clone, by stages: all but the audit and the referee with faults, which are above | Passed |

The referee had every fault, and `weir bench` in the background of half its runs. No run lost, repeated, reordered or
misdelivered an event.

**The first cure was half of one.** A replay read whichever streams were at hand first, and began again each time the reader
was full. Those streams alone kept it full, so it was given events one second old while others had waited 70, and it never
passed the fence on all of them. The story had only one busy stream. Now no stream goes beyond an overdue change's fence until
all are there, unless one has been out of reach for `silence`. Each half has a story that fails without it.

That 817390 then passed proves little, since its recorder happened to keep up. So `crowded_edge` was also run with the four stopped
subscribers held to the failed run's 270 events a second. Before the change both of two runs stuck, and after it both passed.
The audit itself was not changed. After a power loss on 24 brokers at 0.3 of the load, the longest delay was 9.4 s, against 13.1
with no window opened behind: one run each on a busy machine, which shows only that no great harm was done.

| Change | As strict? |
|---|---|
| `ceb5478`: four more scenarios for the audit | Stricter. A blackout no longer excuses a repeat, and no other check or limit changed |
| `e33261c`: a repeat after a clean close | Stricter, since it only adds a condition. Any damaged disk counts, though, and not just one that had the event |
| `2c3650f`: the chain's fixture calls `end_restoring` | The same. The broker does so too, and no expectation changed |

## The fourth round

After `7a50566` came snapshots in parts, early turns, a courier for peers and for TLS, strands, new short cuts in the index,
labels on data folders, a quota on publishing and a new heap. Someone who had written none of it read those changes, found no
fault, and [added three scenarios](audit.md) to the audit. The machine had somewhat more work than cores.

| Commit | Check | Result |
|---|---|---|
| `3ae14e6` | Audit, secure: as it was (seed 507005), and with the new scenarios and `courier_writes=1` | Passed |
| `752ddd2` | Audit, secure (572593) and plain (593) | Passed: 172,000 acknowledged events, 31,000 changes, 1.8 million deliveries owed |
| | Referee, unchanged, with every fault: 10 fresh seeds, half under load | Passed: 5.3 million deliveries owed |
| | Simulator, seeds 9,300,001 to 9,360,000 | Passed |
| | The README, from a clean clone: the example, `a1` killed, `make test` | Passed |
| | `make demo`, stopped with Ctrl-C | **Failed**: it ended with `WRONG` |

Each was run once. No run lost, repeated, reordered or misdelivered an event.

**Fixed.** Ctrl-C stopped the demo's cluster along with its load, which waited 15 s and then reported 1,881 answers as missing.
The cluster now has a session of its own. Interrupted or left to finish, the demo finds nothing wrong and leaves nothing
running. Only `scripts/demo` changed. `docs/disk.md` also lacked the records of a snapshot in parts.

The index's tests compare it with `Filter::accepts`, which now shares its short cuts. So a program that was not kept compared it
with the unexpanded selector instead, on 1,300 random populations of up to 3,000 changing filters, a third of them under an
entitlement. They agreed on 106 million matches, and the summaries covered every one.

| Change | As strict? |
|---|---|
| `a8a5f31`: the simulator swamps a subscriber, and crowds its brokers | Stricter. No check or limit changed, though every seed is reshuffled |
| `426aebc`: crowding is a factor in the simulator; the tests of strain | The same rounds and checks. Rests are stretched 2.25 times for one second in three, but a real broker's may be 4.5 times. The unit tests follow a change that was meant: queueing no longer puts changes off |
| `6fc9964`: two stories share their slow reader | The same rounds, limits and expectations |
| `ddeff62`: a batch that is cut short | Stricter. Every length must be judged rightly, where any sound beginning used to do |
| `c4077e9`: the tests of firms are split | The same lines, moved |
| `f0edf7d`: a busy link's changes may wait 6 ms, from 2 | It follows the wait, which was raised on purpose. They must still wait, and still go together |
| `17b7a23`: more selectors count as plain | Stricter. The remainder must match the long way's too |
| `efa825a`, `7f203db`, `3505dd7`: the generator | Only when it checks, not what |
| `5246715`, `d97a940`; `61f43e0` | They follow a new interface; the last removes a test along with its code |

**[The two seeds](bugs-found-by-simulation.md#two-seeds-that-the-checkers-get-wrong) are the checkers' faults.** Both were run again at
`9b37bfd`. In 124733 the primary's disk is damaged 5 ms after the delivery and the backup then crashes, three seconds before the
event is acknowledged. The promises allow a repeat to a restarted subscriber there, so the checker asks more than they do. It
is a real repeat all the same. 158478 gave no verdict in 200 s, and passes every check if the first look is two seconds later.

## The fifth round

The fourth round did not run the fuzz stage of `.ci/run`, and that stage then found a malformed term that the index took for a
short string. `45efea0` refuses it. `b399aeb` keeps [more spare segment files](hops.md#what-only-a-longer-run-showed). Someone who
had written neither checked again at `b399aeb`, with nearly twice as much work as cores.

| Check | Result |
|---|---|
| Audit: secure (36525), plain (751510), and plain with `segment_bytes=32KiB` (822969) | Passed: 269,000 acknowledged events, 51,000 changes, 2.9 million deliveries owed |
| Referee, unchanged, with every fault: 10 fresh seeds, half under load | Passed: 5.3 million deliveries owed |
| Simulator, seeds 11,400,001 to 11,430,000 | Passed |
| The six fuzzers, 10 s each; the unit tests of `filter` and `server` | Passed. The broker's fuzzer managed only 72 inputs |
| The README, from a clean clone: the example, `a1` killed, `make demo` stopped with Ctrl-C | Passed, and nothing was left running. Nor was it after a hang-up, or Ctrl-C during the start |

Each was run once. No run lost, repeated, reordered or misdelivered an event. The two fixes only add to the tests.

**Spare files.** The simulator has no real files, and the usual audit and the referee were never seen with more than five spares,
which the old limit allowed too. Hence the third audit, where one broker had 63. Three brokers that fell idle gave up their 167
spares within two minutes. When their disk was filled under load they gave up spares, refused events with `disk_full`, and went on
once there was room. The generator reported those refusals and nothing else. Spares count as used space, so refusals can begin
early, by at most a quarter of the reserve.

**Terms.** Every key of a string comes from `text_key`, which the new check accepts. A program that was not kept summarised 720,000
random selectors, with whole strings, prefixes, suffixes, infixes and ranges made of 0 to 23 characters, NUL among them. All 359,250
entries of the edges' and relays' summaries were decoded unchanged.

## Still open

No audit, referee or simulator seed is known to fail on the last code, but seeds like those two will come again. Also:

- The fixes `842499a` and that of the demo were written by those who checked them. One other person has read each.
- Recovery at full load was measured before [windows were opened](catching-up.md#a-reader-that-never-catches-up) for sessions that are behind.
- Strands changed what one message between brokers means, and the protocol's version was left at 1, since no build had been
  released. Builds from before `5246715` must not share a cluster with later ones.
- `crowded_edge` allows 60 s for an answer, and a recorder that is slow enough would still need more.
- Earlier rounds found a fault about once in 50,000 seeds, and the last code has had 30,000, after 60,000 just before its two fixes.
- No recorded run has faults at full load. There, only the generator's own checks apply.
- A real power cut is tried only on one broker's files. For a cluster it is simulated.
- There is still no check under faults of renewing certificates, replacing an etcd member, restoring etcd, an upgrade between two
  builds, a broker that comes back at a new address, or STOMP's `ack:auto`. The audit still excuses `fenced` on any STOMP connection.
- The generator checks a payload's length and its first 16 bytes. The audit and the simulator compare all of it.
- `.ci/run` gives clang only what the fuzzers need.
