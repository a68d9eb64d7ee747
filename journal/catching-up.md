# Catching up under load

**Status: stands.** A subscriber that is behind gets its events from the nearest broker that has them: its edge, then a
relay, and last the stream's primary. [failover.md](failover.md) adds one exception, for the sessions of a broker that has
fallen silent. Since [one-backlog.md](one-backlog.md), an edge's own slowness makes no session fall behind, and replay groups merge.

**Decision.** Whoever is behind is served by the nearest broker that has the events: the edge from a recording of its own
feed, then the relay under the summaries that it has already, and only then the primary
([how](../docs/architecture.md#catching-up)).

`bench/load/recovery` makes every figure here, and all its runs are in `bench/results/load/recovery*`. *Before* is
`experiments/replay-from-primaries.patch`. Nothing was wrong in any run. Each figure is one run. All but those at full load
come from 16 cores shared with other work, so trust their counts more than their times. Runs with a load average over 60
were starved, and are kept only for completeness.

## The problem, and its causes

On [real machines](real-machines.md), subscribers fell ever further behind after a power loss. One machine shows the same:
at full load on 80 brokers, 5 s without power made for a delay of 57 s, and 187,855 repaired gaps.

1. **A relay's marker went backwards.** It keeps 256 of a child's fences, and then lets a new one replace the newest. A
   stream that had already passed that one fell back to the one before, so the child distrusted every batch. Each was
   repaired alone, a round trip apiece. Of the 187,855 gaps, 187,719 were distrusted batches. Some of those come from
   two parents at a hand-over, but a cut of a site made 1,788 with no relay changing at all, and none once this was fixed.
2. **Every cohort sent its summary to every primary**: 48M entries to index, with unfiltered batches meanwhile.
3. **Live events were held for each session** while it replayed: 118M deliveries. Holds overflowed, or were released into a
   connection that then overflowed, and either way the session went back to the logs: 489 cohorts on 80 edges.
4. **Fences waited for a new primary to index every site's summary**, though it was sending everything meanwhile. This one
   was read from a profile and the code, and not measured apart.

## Power loss everywhere: 80 brokers, half the load, half the cores

Every broker is down for 5 to 7 s, and the load goes on.

| | Longest delay | Cohorts | Gaps | Entries sent | Events matched again at edges | Between sites |
|---|--:|--:|--:|--:|--:|--:|
| Before | 18.3 s | 182 | 242,258 | 23.0M | 79M | 7.1 GB |
| Relays, recording, and the marker fixed (on a busier machine) | 37.7 s | 227 | 615 | 3.6M | 149M | 4.9 GB |
| **And waiting for the whole crowd, and shared fetches** | 11.6 s, 12.1 s | 103, 99 | 141, 192 | 0.03M | 29M, 27M | 1.9 GB, 2.0 GB |

The last session was level 4.4 and 4.7 s after the last broker started. **The middle row was no cure**, and at full load it
took 54 s against 57. Sessions come through their fences over seconds, and we waited only 0.7 s for them. So each edge sent
off several small cohorts, which went to the primaries, and filled the places that the large one needed. The last row has
not been run at full load here. On [real machines](real-machines.md#the-second-round) at full load, all were level 48 s
after the loss.

## SIGKILL of the busiest broker: 80 brokers, full load, a quiet machine of 32 cores

| | Longest delay, ms | Last takeover | Last cohort sets out | Level | Events matched again at edges |
|---|--:|--:|--:|--:|--:|
| Before | 1,556 and 957 | 198, 153 | 548, 418 | | 998,000 and 843,000 |
| After | 608 and 572 | 114, 119 | 423, 398 | 630, 563 | 133,000 and 116,000 |

**That missed the target of 500 ms**, which was [met later](failover.md). The victim was a relay each time. About 120 ms goes on the takeover, 300 on
clients returning and on indexing and fencing some 15,000 filters, and 200 on the replay. Both heirs finish together, which
points at the relay that has just borrowed a second lane. Nine brokers at full load, whose heirs get seven times the
filters, were not measured.

## A site cut off, and brokers that are slow

After a cut of 20 s at half the load, both designs were level within about 2 s, so one machine does not show what real links
did. A relay now pauses its primaries when most of its children are backed up, which only the simulator has exercised
(`CatchingUp.ALaneRunsBehind...`).

With a fifth of the brokers given a tenth of the time for 15 s, overload feeds itself less: 7 and 3 cohorts against 38, and
1.7 and 1.1 GB between sites against 4.6. The longest delay is no better: 17.3 and 11.1 s against 16.8. The likely reason is
that nobody leaves a relay that is slow but alive.

## A reader that never catches up

A resumed session may have had events beyond its logged cursor, so a clean close used to wait until it was live, which for a slow
reader is never. But it can have had nothing beyond where its new edge was once its fence had passed. That is the landmark that its
changes already wait for, so a close now waits for the same. Both go through the edge's ordinary queue, and so share the turn's budget.

Random runs had opened a window for a session that was behind in none of 1,200 seeds. With subscribers that are
[swamped](../tests/sim/README.md#what-a-seed-does), 9,547 of 100,000 did, and 6,869 reached a landmark while the client may have been ahead.

## Options not built

| | Why not |
|---|---|
| A history of the live feed at each relay | It was pulled under the summaries of its time, and so may lack what a failed-over session is owed. It would also cost memory always |
| Send edges the whole range, unfiltered | Each would match six times its usual share |
| Convoys at the relay, as at a primary | They share work only while the parent is the bottleneck: in the simulator, four replays made four readings. Keeping each stretch's matches lets every child go at its own pace |
| Fresher cursors | They are at most 250 ms old, so 100 ms would save about a quarter of a replay, for 2.5 times the logging |
| Backups that keep filters indexed and fenced | That would save the 300 ms, for twice the indexing and routing at all times |

## Wrong guesses

- That the storm of gaps came from congested relays, or from two parents. We made one repair cover all known gaps, which
  hid most of it, before a run with no change of relay gave the marker away.
- That keeping a stretch for 3 s was enough. Cohorts come over tens of seconds, so it is 30.
- That a cohort that chases the live position needs a rule for "close enough". Reading the edge's own recording, it simply
  arrives.

## Limits

- Beyond `recording_bytes`, about 16 s of an edge's feed at full load, a cohort goes back to the logs, and then gains only if
  it is replayed faster than events come.
- A second-tier relay fetches from the primaries itself, and cannot pause its parent.
- A primary's convoys form only while its processor is what holds replays up. In a story, four that waited for a distant link,
  and three that waited for the disk, each made a reading of their own.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

1. **The edge** keeps the events that arrive while any of its sessions is behind. Sessions read this buffer together, as a replay
   group, until they are level with the live events. A slow reader needs nothing more.
2. **The relay** serves anything older. It fetches a range of the log once, keeps it in its replay cache, and matches it for all
   the children that ask.
3. **The stream's primary** serves a long range directly, if the summary is small enough to be sent with the request. It also serves a
   range that the relay has long failed to send.

A session does not wait while its replay group reads the long backlog of another connection: it leaves, and starts a group of its own. Only
a few groups run at once, but those that wait for a client, or for a stream that is out of reach, are not counted.

**A session that has fallen behind** need not catch up before a change is answered (`CatchingUp.AReaderThat...`). It must first
read what was published before that change, since the old filter owes it that. A change that is queued behind another waits
also for what was published until that one was answered. Nor need it catch up to close cleanly, but one that has failed over must
first read as far as the failover, since its new broker cannot tell how much it already had (`CatchingUp.AResumedReader...`).
