# An independent check of the unreleased speed work

**Status: a record** of [code that was not released](unreleased-speed-work.md). Its checks and fixes are in the product. A model that wrote none of the product's code listed the promises of the README and the manual, and checked them on real processes, with security on.
[PROMISES.md](../tests/promises/PROMISES.md) is the list, and says which promises a record cannot show. [The last section](#the-same-suites-on-040) is later, and is about 0.4.0.

## What was added

Snapshots and leaves through failover, and a lost site with `copies=two-sites`, were covered already.

| Addition | What is demanded | Forgeries that must be caught |
|---|---|---|
| Two publishers stand by for each other on a numbered feed | Every reader gets 1, 2, 3 and so on, and no living holder loses its name | Six |
| A site is down, or is given up, with `copies=one-site` | The others' events keep coming. An accepted gap skips only what was given up | Three |
| A site is given up with `copies=two-sites` | Nothing is lost, and nobody is ended | Those of the rules on deliveries |
| A broker fails while a stream changes its relay, or a session group moves | The rules on deliveries and on one failure. The brokers' logs show whether the move was under way | The same |
| Java publishers and sessions, with keys, replay and a standby | As for any native client | One |
| 47954efc runs the load, stops or crashes, and is upgraded | Absent sessions get what it stored, and its running clients go on | One |

## Seed 183375: the test was wrong

[That run](checking-the-index-and-positions.md) killed a `weir tenant set` after 40 s, for nearly all of which the check itself kept a stream destroyed. The manual says that a widening needs
every log, and that the command has no time limit. It could not have succeeded sooner, and must not give up while its order may yet act. So the product was right.

The limit is still 40 s, and reaching it is still a breach. For a widening alone, the clock now stops while the check keeps both copies of a log away. That ends with the last `weir recover`,
which has its own 40 s. With a stand-in command and a limit of 1 s, a widening was killed after 1 s of counted time, and any other command after 1 s in all.

| Option | Why not |
|---|---|
| A longer limit | It is weaker for every command |
| No widening during that scenario | It drops the case of a widening that spans a recovery |
| Recover streams first | It changes the test's timing, and a widening needs the session groups too |

## What was found

**A STOMP gateway [undid a deletion](bugs/stomp-gateway-undid-an-operators-deletion.md).** It is fixed. A reproduction brought back 13 of 16 sessions before the fix, and a secure one, with deletions by
the tenant and by an administrator, none of 18 after it. Reading the fix shows two residues, of which neither was reproduced:

- A deletion that finds no session outranks nobody, so a first creation that a stalled gateway holds can still follow it.
- A stranded copy of a deletion that loses its write to etcd tries again, and may outrank a newer connection. That is only told to connect again.

**The scenario `quarantine` tested nothing.** Its crash is planted in `memmem`, which brokers no longer call for a pattern under 16 bytes, and nothing demanded a crash. The pattern is now longer,
and a play that crashes no broker fails the check. Runs before seed 203861 below say nothing about D34.

**An event gets its time before it is saved,** though the manual said that it is the time of saving. See [seed 893387](#the-frozen-code).

After an upgrade with the old plan, sites have no names, so `weir recover --site` needs the number.

## Runs before the freeze

These ran on four cores of a machine that was full of compilers, while the check was being written. One cluster takes about two cores.

| Commit | Seed | Run | Exit | Why |
|---|---|---|--:|---|
| 7fbcd3fa | 864700 | `keys`, the former check | 0 | |
| | 845044 | `moves` | 1 | Two Java sessions hung in a snapshot. The jar was stale, from before cedef17e let other threads call during that callback. It has not recurred with a fresh one |
| | 660830 | `upgraded` | 0 | |
| | 603447 | `moves` | 2 | Every stream had left its lane already, so none could move. The scenario now restarts the brokers first |
| | 981910 | `site_is_given_up`, `six` | 1 | The check left `weir bench` running, which was rightly told `data_lost` |
| | 558290 | The same, `copies-in-two-sites` | 0 | |
| | 356955 | `moves` | 0 | |
| | 183375 | `--whole` | 1 | **The undone deletion.** The check also gave a site's name where only its number works. Two of the three clusters that shared the cores broke time limits, with brokers falling silent though no fault was made |
| 1d0cbf2e | 412608 | `moves` and `upgraded` | 1 | One session that was behind had changes unanswered for 40 s. Its brokers waited for a core for 80 to 90% of the time |
| | 412608 | `upgraded` alone, with the same settings | 0 | One recovery took 30 s of its 40. The cause was not found |
| 7648df27 | 39203 | `six`, with 18,000 boundaries | 0 | |
| 7fbcd3fa | 412608 | `site_is_down`, `six`, with those settings | 0 | Recoveries took up to 4.8 s |
| 7648df27 | 412608 | The same | 0 | Up to 1.4 s, so no regression showed |
| 539635bc | 770412 | `one-site`, eight scenarios of failover, with `--bench 0.05` | 0 | |
| 93641714 | 450284 | `copies-in-two-sites`, with the load `adverts` | 0 | |
| | 203861 | `quarantine`, `six` and `keys` | 0 | Each of seven plays cost one broker |

## The frozen code

Three fresh seeds ran `--whole` on a3b48f7e, side by side, on eight cores each. None played the loss of a host, so a fourth did only that. No run was repeated.

| Seed | Minutes | Scenarios | Faults | Recorded deliveries | Exit | Why |
|---|--:|--:|--:|--:|--:|---|
| 411556 | 12.5 | 87 | 565 | 1,701,783 | 0 | |
| 925316 | 11.0 | 83 | 485 | 1,679,448 | 2 | No breach. One forgery was not caught |
| 893387 | 11.0 | 80 | 511 | 1,673,179 | 1 | One breach of `replay`, and the same forgery |
| 226978 | 2.6 | 18 | 129 | 195,584 | 0 | |

No rule found a loss, a repeat or a wrong order, and the longest wait for answers that the check timed was 6.1 s. The first three had 602 takeovers by a standby, 462,800 deliveries through Java, 3,321 of what
47954efc had stored, 7,891 snapshots in flight as a node was struck, 6 faults during a move of relays and 7 during one of sessions.

**The breach.** On a disk that took 450 ms, an event got its time at 67.04 s. A replay asked for all since 67.49 s, and its filters were acknowledged at 67.72 s. The event was acknowledged at 67.79 s, and came as a live one.
That is right, since it was saved after both. The rule had followed the manual in taking an event's time for that of its saving. It now excuses an event that was still unanswered when the session began, and nothing else.
It had no forgery, and now has one.

**The forgery** removed a conflating session's leaves when no answer followed them, so none was due yet. It now takes the session with the most such lines before an answer.

With those two changes, both kept records were judged again, and exit 0.

## The other checks

| Check | Commit | Result |
|---|---|---|
| The 40 scripts of attacks and faults, on an overloaded machine | 539635bc | 38 exit 0. `fan-out-memory` could not be set up. `changing-filters-keep-sessions-behind-after-an-outage` was 90 s behind, and passed when run again at a high priority |
| The same | a3b48f7e | All exit 0 |
| The referee with all faults, seeds 929198, 839227, 899761, 332195 and 492295 | a3b48f7e | All pass |
| The simulator, seeds 4200001 to 4250000: 40,000 plain, 5,000 with keys, 4,000 with sites, 1,000 with forks | a3b48f7e | **Two fail,** both for lack of progress: 4225940, and 4243291 with keys |

`fan-out-memory` does not retry an Open. Brokers that started together with etcd all moved to their nearest member five seconds later, which voids the operations in flight. They now move at once.
That took such failures from 5 of 32 trials to none.

## The same suites on 0.4.0

A model that wrote none of the product ran these. The first pass was on the redesign before its last fixes, on four cores of a full machine, with up to seven clusters at once.
Most clusters kept their data on a tmpfs, because builds had saturated the disk.

| Check | Runs | Result |
|---|--:|---|
| The reproductions of `restores`, `clients` and `mended` | 160 | 151 passed at once, **four only when run again,** and five cannot set themselves up |
| The 15 attacks, with two more variants of `etcd-goes-back` | 17 | All passed, the floods and `stomp-memory` too |
| The faults, but for one that needs five cores | 24 | All passed |
| `weir_sim`, seeds 633154001 to 633158000 | 4,000 | **Three failed** |
| With `--sites`, from 633254001 | 3,200 | Passed |
| With `--forks`, from 633354001 | 3,200 | Passed |
| With `--keys`, from 633454001 | 2,800 | **One failed** |
| With `--days`, from 633554001 | 2,800 | **Two failed** |

**The four** were `newer-events-overtake-recovered-ones-after-etcd-is-rebuilt`, `one-loss-must-be-accepted-again-and-again`, `names-are-called-lost-again-after-they-were-cleared` and
`lost-site-cannot-be-given-up-beside-a-dead-broker`. Each ran out of time while it waited for a recovery, and none gave a wrong answer. They ran in the same three minutes, on the real disk, with an I/O pressure of 69%,
while other clusters on that disk logged flushes of 20 s. Their own brokers' logs were not kept, so that cause is inferred. Each passed on the tmpfs, and again on the real disk once it was quiet. That first batch was then
interrupted, and the six scripts that were under way were run again from their start.

**The five** are the variants of `new-client-options-are-silently-ignored-by-older-brokers`. Brokers of 0.1.0 now refuse the script's first subscriber with `protocol_error`. The script accepts either a refusal or the right result.
`BrokersOfProtocol1` in `released_clients_test.py` demands the refusal for all five options, from 0.1.0 and 0.2.0, with nothing published and nobody fenced. `released_brokers_test.py` demands the right result from 0.3.0.
So the two together are stricter than the script, and the second alone would not be. The script itself passes in all five variants against brokers of 0.3.0.

| Seed | Failure | Cause | Outcome |
|---|---|---|---|
| 633157521 | Six attentive sessions expired | **The product:** an edge that was slow to write blamed its clients. They were told, but lost events | [Fixed](bugs/session-expires-behind-a-slow-edge.md#it-came-back-with-a-busy-feed) |
| 633555543, `--days` | Two attentive sessions expired | The checker. Their link carried about 100 of 165 events a second, and its socket was full. They expire just the same if the edge writes at once. The manual counts a far client as a slow one, but the checker allows only for round trips | The checker is unchanged, so this can recur |
| 633157657, and 633555935 with `--days` | Status says that new names wait | It was asked within 60 ms of the end of a rebuild | [Known](bugs/seeds-that-stall.md) |
| 633157780 | A broker is never ready | One of three brokers is dead, and both others have restarted with empty folders in turn. That wait is known. The simulator's operator gives its order only to a broker that says "ask another" | It passes if the order is then given to the other broker. The simulator is unchanged |
| 633455972, `--keys` | A drain cannot be undone | Two of four brokers are dead, and a third is draining | A new [known issue](bugs/seeds-that-stall.md) |

The first guess was that both expiries had one cause, since both came in the round `overloaded_edges`. Taking the edge's slowness out of each run told them apart.

Trying the manual's options as a new user would also found that [an argument in square brackets was unpacked](bugs/argument-in-square-brackets-was-unpacked.md).

### The second pass

This was on six cores of a machine that was still full, with the fixes above and that of etcd's watches. The data was on a tmpfs, except for `overload`. The simulator ran no fresh seeds on this build.

| Check | Runs | Result |
|---|--:|---|
| The reproductions of `restores`, `clients` and `mended` | 160 | 155 passed, and the same five cannot set themselves up |
| The attacks | 17 | All passed |
| The faults | 25 | All passed |
| `one-starved-broker-keeps-its-roles-and-stalls-every-site` | 3 | All passed, with a worst p99 of 0.1 s |
| `edge-never-catches-up-after-a-burst-of-deliveries` | 5 | **Two passed, two failed,** and one could not set itself up |

The last script gives one core about 810,000 deliveries a second, and 3.5 times as many for ten seconds. No run counted a wrong delivery. These are its runs, in order:

| Result | p99 before the burst | Deliveries a second while it was behind | Notes |
|---|--:|--:|---|
| Failed | 770 ms, in the first second | 230,000 to 900,000 | It had not ended after 160 s. Stories of the simulator ran on the same cores, in a scheduling group of higher weight |
| Passed | 110 ms | 1.2 to 1.5 million | Level 32 s after the burst |
| Passed | 110 ms | Not noted | Level 8 s after the burst |
| Failed | 115 ms | 1.2 to 1.9 million, and later 650,000 to 770,000 | It came down from 10 s to 0.6 s, and then drifted up to 3.4 s under the usual load |
| Not set up | 2,200 ms | 760,000 to 980,000 | It could not carry the usual load even before the burst, though the broker had 99% of its core and under 2% was stolen |

The first failure is probably starvation, but the broker's share of its core was not measured. **The second is not explained.** The fifth run shows that a whole core's speed varied about twofold on that machine, down to
the usual load itself, and that would account for it. But that was not measured in the run that failed, so the product is not cleared. The script needs a quiet machine, and has not had one with this build.

Afterwards both overload scripts passed three times in a row, on 16 cores of a nearly idle machine. The p99 after the burst was 0.14, 0.14 and 0.26 s. That does not explain the second failure above.
