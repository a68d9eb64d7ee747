# What filters cost, and keeping one firm from taking a broker

**Status: partly replaced** by [one-account-of-time.md](one-account-of-time.md). Quotas count the estimated memory and matching time of a tenant's filters, and a broker unloads a tenant
that takes more than its share.

Every figure here is from a machine of 32 cores with a load average of 60 to 240, so times are longer and noisier than they would be on a
quiet one. No run was repeated to get a better figure.

## The problem

Quotas counted the text of filters and nothing else. Four attacks, all within a new firm's quotas, showed what that missed.

| Attack | Cause | As reported | Now |
|---|---|---|---|
| `filter-memory` | 32 alternatives times a set of 1,900 took 1,500 times their text | 8 of 9 brokers killed at 3 GB | Peak 122 MiB |
| `dear-filters` | 4,000 patterns that must be run for each event | Deliveries held 16 s | Refused; longest delivery 0.05 s |
| `fan-out-memory` | The backlog was looked at only after a whole batch | Over 6 GB | Peak 266 MiB |
| `modify-at-quota` | Each refusal walked all the session's selectors | A turn of 3.2 s | No turn of 200 ms |

## Costs that were removed

- Multiplying out is limited to about two copies of a selector's literals, where the limit was 65,536 keys whatever the selector. When a
  large set does not fit, the selector is expanded again with fewer alternatives. Just leaving the set out would have been simpler, but the
  set is nearly always the selective part.
- `LIKE` tried each place in turn for a piece with `_` in it. It now uses Shift-And, which reads the string once.
- A version's cost is kept beside it, so a modify looks nothing up. Changes keep usage exact, so a refusal needs no recount unless a session
  has come or gone.
- Loading a session took 600 filters in a turn whatever their size, and clearing away 1,024. Both now go by cost.
- At the end of a sweep, a summary sorted all its axes once for each axis whose count had fallen, and there may be 4,096. It now sorts once.

## The cost model

`bench/dear_filters` fills a new firm's quotas with one kind of filter, and [compares the model with measurements](../bench/results/dear_filters.txt).
Memory is within 0.3 to 1.4 times the estimate, not counting text. The time for an event is at most the estimate, and for patterns on long
strings within a quarter of it. Loading takes up to 2.6 times the estimate.

The text counts four times, so that raising the quota from 64 to 512 MiB only doubles the text that a firm can put into the logs.

Each session's total is logged in a note of its own, and only when it changes. A cost in each filter's note would have made every change
longer, and compiling stored filters after a failover just to count them would be the very work that is to be avoided.

### A quota alone cannot do it

`price > 0 AND symbol <> 'X'` looks just like an honest filter, and every event reaches it. A quota that admits 300,000 honest ones admits
666,666 of those, at 16 to 24 ms for each event. So the quota counts selective filters at a discount, and the edge checks the assumption as it
matches. It samples, as a profiler does: an addition for each event and each check, and one look at whose filter it is for each 20 µs. The
figures are estimates and not readings of a clock, so the core stays deterministic and a starved machine gets nobody shed.

At first a firm was unloaded as soon as it was beyond its share. That would have struck honest firms: one that has the cluster to itself,
or one whose cheap filters meet the backlog after a stall, which comes as fast as it can be read. Now three more things must hold: another firm
is connected, the firm used up a turn, and its filters are dear for each event. A check was also priced by the event's longest string, so a
long string in any attribute could have a rival unloaded. It is now priced by the strings that the filter searches.

Letting such a firm's sessions fall behind does not help, since their filters stay in the shared index. They have to be unloaded.

Replays are not charged. They run as fast as they can, so an honest firm that had been away for an hour would be shed for catching up.

## Bounding a turn

Live events cannot be kept for later, since the edge's cut has moved. So a session that would be written too much falls behind from the
previous cut, and if the turn runs out of time for matching, all do. A replay can stop anywhere, and goes on in the next turn.

**A wrong guess.** At first a session that was in the middle of a replayed batch fell behind as usual when its connection was full. It then
began the same batch again, for ever. At least 30 of the first 600 simulated seeds failed with `progress` or `no_loss`. Now a cohort that
is within a batch goes at the pace of its fastest reader, and does not count against the two that may run while it waits.

The simulator also draws a broker that is short of memory, and very short turns. Neither could be run against the code from before, which
had no reading and no such setting. Seeds 1 to 24,000 then passed. In 20,000 of them, firms were unloaded in 1,557, matching was cut short in
4,632, and output overflowed in 4,922.

Seed 1076 later failed with `no_loss`, and the checker was at fault. A process died with several changes unanswered. A broker that was
short of memory had refused a subscribe among them and taken a later modify, and the checker tried only unbroken runs of them. It now also
tries that a change was refused, but excuses a refusal only of a change that was under way during a shortage.

## The memory limit

The reading is what is allocated, less the index's spare blocks. Resident memory would not do: the heap [keeps what is freed](memory.md), so
the reading would stay high after a firm was unloaded, and every other firm would follow it. For the same reason no second firm is shed for
`settle`, unless the reading goes on rising.

A firm that is only refused may still connect. Otherwise, at a broker that stayed near its limit, it could never again publish, or delete
the sessions that are the trouble.

The test of the memory limit found long turns: 96 ms, up to 800 ms on a very busy machine, and up to 1.8 s under ThreadSanitizer, so that
the broker was taken for dead. The first guess was that a snapshot took each session whole. It now writes a large one in about 16 parts, but
the turns stayed, at intervals that grew by a third. A session's text was one block of memory, which was moved whenever it was full. A block
of over 1 MiB is now split.

An unloaded firm is told `unavailable` and not `quota_exceeded`, which clients take as final. It then comes back by itself.

## Quarantine

A log cannot say why a broker died. Counting crashes against every session that was open would end innocent ones in a run of ordinary
crashes. So only a heavy session is recorded, only while it is being loaded, and it takes two in a row. The price is that a session which
grows until it kills its broker kills two more before it is stopped. An innocent heavy session whose brokers are killed twice within its few
seconds of loading is kept out for a minute, and loses nothing. This is now only the last resort: see [sessions that bring brokers down](fatal-sessions.md).

## Attacking the result

One firm with default quotas attacked one of six brokers for 25 s, beside a feed of 900 events a second. Several attacks ran at once, on
separate clusters. The figures are the longest waits of another firm at that broker, in seconds. Nothing was lost in any run.

| Attack | At first: delivery, change | What was done | Afterwards |
|---|---|---|---|
| 400,000 ranges that all match | 1.0, 1.2 | Nothing: it is unloaded | 0.8, 0.7 |
| The same, each with a `NOT LIKE` that fails | 0.3, 0.3 | Nothing: it is unloaded | |
| 8,000 forms under the same 350 keys | 7.7, 7.8, and 5 logs lost to others | Loading is charged more for each form that the firm has | 0.2, 0.4 |
| 8,000 forms under sets of 20 keys | 1.4, 2.1 | The same | 0.3, 0.5 |
| 8,000 attributes, to fill the summary's axes | 0.9, 1.1, and 5 logs lost | The same, and the sort above | 0.2, 0.4 |
| 900 sessions modifying filters that are slow to compile | 0.3, 2.2 | Compiling is charged, after which it was 0.1, 4.3. Then a share of each turn as well | 0.2, 0.4 |
| Modifying sets of 30,000 new keys | 0.6, 1.7, and in another run 0.9, 2.5 | Loading a large filter is charged four times as much | 0.4, 1.5 |
| 2,400 sets of 1,000 keys with scattered ranges, to swell summaries upstream | 0.5, 1.6; other brokers grew by 50 MiB | The share of each turn | 0.3, 1.1 |
| Reconnecting again and again with 400,000 filters and 40 large sets | 0.5, 0.5 | Nothing | |
| 8,000 forms with no key | 0.3, 0.2 | Nothing | |

The share of each second was not enough by itself: on a machine four times slower than the estimates, a firm never runs out of it.

Large sets of new keys were the worst. They took a broker to 1.1 GB for 512 MiB of quota, and one filter is indexed and summarised in one turn.

## Three more ways to hold up another firm

**Large sets.** A change takes several turns, and a firm that kept changing large sets could put one into each of them: to be compiled, to be
indexed or to be cleared away. One filter cannot be divided between turns without making the index and the summary resumable. So its firm
rests for up to 20 ms after each, which is time enough for an ordinary change. Indexing is now paced as well as compiling, since a client
that holds back its confirmations could have many changes indexed at once.

One firm kept modifying sets of 30,000 new keys in 20 sessions for 18 s, at one of six brokers, beside 900 events a second. This machine was
otherwise idle, unlike the one above, so the figures cannot be compared with the 1.5 s there. They are the longest waits of another firm at that
broker in each of four runs, in seconds. The attacker made 100 changes in every run.

| | Change | Delivery |
|---|---|---|
| Before | 0.55, 0.21, 0.30, 0.27 | 0.16, 0.15, 0.08, 0.10 |
| After | 0.25, 0.28, 0.20, 0.17 | 0.12, 0.13, 0.10, 0.10 |

The ranges overlap, so on an idle machine the gain is small at best. A story in `tests/sim/stories/heavy_tenants_test.cpp` checks the order of the work.

**Replays.** Two replays of long ranges ran at once, and one firm could keep both busy. A pair for each firm would have multiplied the work of
an ordinary failover, in which all firms want the same range. So firms still share, but one that is in no replay gets its own after 250 ms.
That was not enough. A replay begins with some batches that are not filtered, and it ran every firm's filters on those, so the honest firm's
replay was as slow for each event as the other's. A replay now runs only the filters of its own sessions.

**Long strings.** A search was charged to the filter's firm by the length of the string, which a rival could choose. Charging the publisher
would be as unjust, since it does not choose the filters. So the work beyond 256 bytes is charged to nobody, and is rationed: a firm that has
had its share of a turn falls behind, and its long searches are then skipped for live events. Its replay remembers the answers for the event at
which it stopped, so that an event which needs several turns gets further in each.

**A mistake.** A shared replay drops such a firm too, so that the others need not wait. But two such firms fell behind together, set out together
and were both dropped again, without end. A firm that has been dropped for long strings now replays alone until it is live.

**A wrong guess.** A replay searches for an estimated 10 ms in each turn. Under ThreadSanitizer such turns took 300 to 900 ms, so the client took the
broker for dead, reconnected, and began the event again, without end. Slices of a quarter the size hardly helped. A profile showed why: the index
reads the whole string again for each slice, and that work is not estimated at all. So the slices were left as they were, and a broker that
is that slow needs a longer `silence`.

## What summaries cost

[A later check](half-failures-check.md#a-second-check) found filters that took 654 MiB and were charged 141. The model above was measured against one index and one summary.
But a summary has entries for each different value, and the relay and the primary each index those again, and the relay summarises them again.

**The charge.** What is dear is a value that no other filter names, and one filter cannot show that.

| Option | Why not |
|---|---|
| Charge each value in full | Tidewater's filters share 10,000 symbols, and would count for about four times as much. Honest firms would look as heavy as an attacker |
| Charge only large sets in full | Sets of 20 new values took 7.7 times their charge, as large ones did |
| Lower the bound on a summary's entries | One firm could then more easily make a summary admit everything, for all |

So the edge counts how often each firm names each value (`KeyCounts`), and charges for the entries that a summary would allow. The first price was 1,280 bytes an entry. With
it, one firm on a cluster of three gave these figures in MiB, at the broker that held the most. Values were random, and there were no events.

| Filters | Charged | Taken | Still held, once the summaries had drained |
|---|---|---|---|
| 341 of the attack's, until the quota refused more | 953 | 599 | 48, after 2 minutes |
| 88,000 with one value each | 166 | 148 | 34 |
| 2,200 with 40 values each | 125 | 124 | 13 |
| 2,800 with 30 narrow ranges each | 151 | 84 | 20 |
| 200 with 20 values and 32 alternatives | 185 | 192 | Not measured |

The last was over its charge, so the price is 1,536. The default quota rose from 512 MiB to 1 GB, since 450,000 of Tidewater's filters at one edge now count for 724 MiB. That
also lets a firm store nearly twice as much text. The counting costs a hash and a lookup for each value in each change, with security only. Its effect at full load has not been measured.

**Giving back.** Indexes and summaries kept their largest size for ever. Now an index frees a chunk with its last block, and a summary does so with its last slot. An index's records and
tables are allocated apart, since they would keep every chunk in use. Those, and a few arrays of numbers, are most of what can still be held. What a relay's or a
primary's index has spare is left out of the reading, as the edge's was.

**Whom to shed.** Summaries drain slowly on purpose, and a relay holds entries for firms that are not connected to it. So some memory is always nobody's. A broker now
sheds only if the firms that it still serves count for a quarter of its limit between them. A bar for each firm alone would let many light firms fill a broker. The simulator
makes its readings up, and so runs without this rule.

The share was an eighth at first, and `hostile` failed with seed 1. The firm of `weir bench`, with 8,000 filters in all, had 8 changes refused at a broker of 256 MiB, 19 s after an attacker
was last unloaded there. So the share was doubled, and a large summary now drops unused values up to eight times as fast. A firm that counts for more than the share can still be shed
while another's memory drains. The attack then took 539 MiB for a charge of 952, and 38 MiB were left 20 s after the firm. `hostile` passed with seeds 1 and 2.

## What it costs

A Tidewater load at 0.15 of full size on three brokers, three runs of each in turn. Brokers' cores:

| | Before | After |
|---|---|---|
| Without security | 0.57, 0.67, 0.56 | 0.56, 0.60, 0.67 |
| With | 0.61, 0.72, 0.85 | 0.78, 0.70, 0.75 |

The noise is larger than any difference. A full load on a quiet machine is still to be run.

## A tenant that was never unloaded

The test of filters that only look selective failed once: the tenant was not unloaded. It passed 144 more runs, so the cause was found by
controlling how the events arrive. If the first burst is large enough to use up a turn, but small enough to be within the tenant's share (40 events did it, in
that test), every session falls behind and nobody is blamed. All later events then come through a replay, which was charged to nobody. The
honest session waited 5 s, and under a steady feed it need never have caught up.

| Option | Outcome |
|---|---|
| Unload a tenant as soon as it uses up one turn | Not built. One burst would then unload a tenant whose filters are only a little dear |
| Charge every tenant for replays | Not built. After a failover, a replay runs as fast as it can through no tenant's fault |
| Charge a tenant for replays only after it has made everyone fall behind, for 5 s | Chosen. At first each replay renewed that time, so a slow reader could have paid for ever |

The failure was reproduced only once on real processes, in 20 tries with the burst divided, so the link between it and this cause rests on that one run's log. A
simulator story and four unit tests cover the fix. Events that a turn left unmatched are now charged twice, once as an estimate and once in the replay.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

### A tenant's share of a broker's time

These limits apply at each broker, to every tenant that has a `--max-filter-work`. The first two apply only while some other
tenant with sessions or publishers is connected. A tenant without quotas counts for this only at the brokers that it is connected
to.

- **Compiling and indexing** may take a quarter of the time, and a quarter of a second at once. A filter counts as its estimate, or as
  the processor time that it really took if that is more. Beyond that the tenant's changes,
  and its sessions that are reconnecting, wait while other tenants' go first. Nothing is refused. It comes to about 120,000
  ordinary filters a second. After each filter with a set of over about 1,500 values, the tenant also waits for up to 20 ms, so
  that others' changes get through in between. All tenants together may take half of the time for this and for advertisements, and
  two seconds at once. Beyond that the busy ones divide one share between them, and the extra wait does not count towards a session's
  [time limit](../docs/promises.md).
- **Matching** may take another quarter. A filter can look selective and yet be reached by every event, so the broker samples whose
  filters it is running, and whose it passes in the index without a match. If passing them is estimated at over 10,000 ns for each
  event, it counts as the time that it really took, up to six times the estimate. A tenant may go beyond its share for as long as the broker keeps up. It is [unloaded](../docs/security.md#when-a-broker-is-overloaded)
  only if it also used up a turn, so that every session there fell behind, and its filters there take over 10,000 ns for each
  event, which is over 300 matches. Such a tenant is also charged for the replay in which those sessions then catch up. Several such
  tenants that use up a turn together have half of the time between them, but each may still have a quarter of a second at once.
- **Searching a string of over 256 bytes** is charged to no tenant, since the publisher chose its length. Each tenant may spend a
  quarter of `matching_per_turn` on that in a turn, with or without a quota. Beyond that, its sessions that search such strings
  fall behind, with the notice `output_overflowed`, and catch up in a replay of the tenant's own. They lose nothing, and other
  sessions go on. The time is measured, and a filter can stop between any two of its searches and go on in the next turn. A turn has room for four such shares, after which any session that needs a long string searched falls behind.
- **Replays.** As a rule a broker runs two replays of long ranges at once, and two of short ones. A tenant that is in none of them
  gets a replay of its own after waiting 250 ms, and replays share each turn equally. There is one more place of each kind for a replay that
  is under an eighth as long as what the two have left. Tenants share a replay of a long range only
  if they are about as far behind. A tenant leaves a shared replay if its filters take over 10,000 ns for each event, and four times as
  long as another's there.
- A tenant whose filters at one broker take twice `matching_per_turn`, and at least 160 ms, for **a single event** is unloaded
  too.
- An **advertisement** is checked against every event, so a publisher whose advertisement could take more than 2,000 ns for one is
  ended with `quota_exceeded`. A list of thousands of values is well within that. While another tenant is connected, compiling
  advertisements may take a quarter of the time. Beyond that, an Open that has one gets a Redirect, and tries again.
- **Reading** from clients and handling their frames is shared equally among the tenants that have sent something, by measured time,
  however many connections each has. This holds with or without a quota. A session is not blamed for a confirmation that waits to be read.
- Its filters may have **8,192 forms**, and one more is refused with `quota_exceeded`. Filters have the same form if they differ
  only in their values, and a form counts once for each of its alternatives.

### Shedding a tenant

A broker keeps within `memory_limit`. By default that is two thirds of what it may really have, divided by `brokers_on_host`,
which `weir plan` and `weir up` fill in, but not into shares of less than 512 MiB. What it may have is the least of the machine's
memory, its control group's limit and its resource limits (`ulimit -v`, `-d` and `-m`) when it starts. A setting above two thirds
of that is lowered, with the notice `memory_limit_lowered`. Let a broker have at least 768 MiB: with less, the summaries of one
tenant's largest filters can outgrow the spare third. The broker looks at what it has allocated once in each `heartbeat`, and
whenever it has loaded filters that count for a 128th of the limit.

What the STOMP gateway holds is left out, since it [keeps a limit of its own](../src/gateway/README.md#what-tenants-share), of at most a quarter of
`memory_limit`. So is the [index of the logs](../docs/deploying.md#retention), which by default may take a sixth of it besides. The events
that an absent session is owed therefore never cause a tenant to be shed. Nor do its stored filters.

A session's record, with the text of its selectors, stays in memory at both holders of its group until the session is deleted. The records
that a broker leads have a pool of a quarter of `memory_limit`. A tenant may add to its records only while they take less than is left of
that pool, or less than a 256th of it. So a tenant that is alone can store selectors for an eighth of `memory_limit` at each broker.
Beyond its share, a change that would store more is refused with `quota_exceeded`, and it has room again within a `heartbeat` of deleting
a session, or of removing about half of a large session's selectors. When a failover brings a tenant's records from another broker, it
still counts for at most half of the pool against the others. Records whose sessions are not open at a broker, such as those that it holds
as a backup, are left out of the memory in use, up to half of `memory_limit`. None of this applies without security, or to a tenant with
`--max-filter-bytes 0`.

Handshakes and the bodies of HTTP requests are left out too, since they belong to no tenant and have limits of their own. So are the
places that former filters have left in the broker's tables, where those cannot be freed.

Memory that has been freed may stay resident, up to a quarter of `memory_limit` and at least 128 MiB. Beyond that it is given back
at once, and what cannot be given back counts as in use.

What a tenant holds is its filters, its open sessions' records, its waiting requests and events, its unconfirmed checkpoints, and the
whole allocation of its connections' buffers.

| Memory in use | The tenant that holds the most at that broker |
|---|---|
| Above 85%, until it is below 80% | Is **refused** new or larger filters and new sessions, with `quota_exceeded`. It can still connect, publish, resume its sessions and delete them |
| Above the limit | Is **unloaded**: the connections that have its sessions are closed with `unavailable` and the reason, and its filters leave the index. So are those that a broker short of memory proxies for it, and the largest of its other connections, until the rest hold 1 MiB together. New ones are told the same, unless it has the right to administer |

With security, nobody is shed unless the tenants that the broker still serves count for a quarter of the limit between them. The
rest may be held for tenants at other brokers, or for one that has just left, and shedding light tenants would not free it. For the same
reason, a tenant that was unloaded for memory stays the suspect until a minute after its pause. Meanwhile no tenant that holds less than
it did is refused, and none is unloaded while the suspect is being served.

If unloading one tenant is not enough, the next heaviest tenant follows. An unloaded tenant is kept out for `failback_delay`, and
for twice as long each time that it happens again, up to a minute. Its clients come back by themselves, and get every event that
they are owed, as after any other absence. That absence counts towards a session's [time limit](../docs/promises.md) only after ten
minutes, or if the tenant was unloaded for using up its share of the time for matching. Quarantine never counts. Without security all clients count as one tenant, and are shed together, which does not count towards any
session's time limit.

The broker logs `tenant_refused` or `tenant_unloaded`, `weir_tenants_shed` rises, and `weir status` names the tenant. It exits 1
while one is unloaded. A tenant that is unloaded again and again must delete some sessions, or be given more: another broker, or
`--max-filter-work 0`.

### What is not accounted for

- **A tenant that means to can still delay the others at its broker**, by some tenths of a second at a time, and more on an
  overloaded machine: it may have a quarter of a second at once, and its share of matching is
  [estimated](../bench/results/dear_filters.txt). Matching time that the estimates miss ends the turn, but is charged only if it went on a long walk through the index. All tenants share one index, so a replay also finds the filters of tenants that are not in it, though it does not run
  them. Each of several tenants that act together has its own quarter of a second for matching.
- A publisher that sends very long strings in an attribute that many of another tenant's patterns search can make that tenant's
  deliveries late. The index also reads such a string once for the event, and twice more in its replay. That work cannot be
  divided, and is charged to nobody.
- The filters of a session that has left are walked until they have left the index. Unloading a million that every event reaches
  delays the others by about a second.
- A table of millions of filters grows in one step, which can take about a tenth of a second.
- A broker that holds more than two pools of records, as it may after several failovers, counts the rest as memory in use.
- Filters that take less than 10,000 ns for each event can still overload a broker, if events come faster than 100,000 a second, or
  proportionally slower with several tenants. That cannot be told from an honest load that needs more brokers.
- Without security there are no shares of time.
- What a tenant's filters count against its quotas bounds what they take at any one broker that leads at most one stream. It is
  not the sum over all the brokers.
- A session that is away counts for what its filters added when they came. That can be less than they take when it returns.
  `memory_limit` still holds.
- Summaries give back a tenant's memory as they are narrowed, which takes about 20 s for the largest.
- A broker that is over its limit for what it holds as a backup or a relay can only shed the tenants that are connected to it, and
  spares them if they are light.
- If memory runs out below any limit that brokers can see, as when other programs take it, a heavy session can bring down three
  before it is in quarantine.
- A crash between filters, as in the walk through the index or at a relay, is blamed on no session. Nor is a crash in a cluster of
  one broker. If a bug has damaged what filters share, and the broker crashes on that while it adds a sound filter, that filter's
  session is blamed.

### What a filter is charged

**Bytes** are the sum of 192, four times the length of the text, and the size of the compiled filter. Each alternative adds 32 for each
test and 160 for each member of its largest list. A filter that is slow to compile, such as one with hundreds of pairs of alternatives,
counts as larger.

A tenant is also charged for the summary entries that its filters can cause, at each broker where it has sessions. A value that is named by
*n* alternatives that differ only in their values counts for the least of *n*, 2√*n* and 64 entries, at 1,536 bytes each. An
alternative with no `=` or `IN` counts as naming one value. So values that many of a tenant's filters share add little, and a list of
10,000 that no other names adds 15 MB. The table leaves this out.

**Work** is the nanoseconds that it takes when an event reaches it: 30 for each alternative, and if it must be checked about 100 more, 20
for each test, and 256 or more for each pattern that has to be searched for. If every alternative names a value or a bound, few events
reach it, so its first 1,024 ns are charged at 1/64.

## Summaries that outgrew the memory limit

A tenant with no quota and 950 filters of 1,000 values each took a broker to 830 and 940 MB in two runs of the audit, against a limit of 256 MiB.
Two things were unbounded. A replay judged a summary by its number of entries, so it sent 15 MB of huge ones to each of nine primaries, which each
indexed it. And a relay's summary could have 262,144 entries whatever the limit, while a primary holds several during a failover.
A replay now sends at most 1 MiB, and a relay's summary follows a quarter of the limit. With both, and 43,000 entries, three runs peaked at 362 to 367 MB.
The two were not measured apart. The floor is now 131,072 entries: with fewer, a test's hoarder at a limit of 64 MiB no longer needed shedding.
With that floor, one later run of the same attack peaked at 350 MiB of resident memory, which is the same 367 MB. That is within the third that the default limit leaves spare. What takes the excess was not measured.
