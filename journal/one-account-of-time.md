# One account of time for each tenant, and an index for a costly one

**Status: stands.** It replaces the unloading and the replay tiers of [costly-tenants.md](costly-tenants.md), the rules on matching in [filter-costs.md](filter-costs.md), and the shares of output in [one-backlog.md](one-backlog.md).

**Decision.** A tenant has one `TimeAccount` at each broker. One whose filters hold the others up falls behind, and its filters move to an index of their own, which only its replay reads.

## The problem

All tenants shared one index, and a round could only skip a tenant's *checks*. Its walks and its matches were still paid for by everybody, until a round ran out of time and every session fell behind.
The only real remedy was to disconnect the tenant, and since that is harsh it needed proof: three limiters, credit for replays paid in advance, a period of suspicion, tiers of replays, and a separate count of output.

## How it works

- **The account** earns a quarter of a thread. Matching, deliveries and the rows of snapshots may use only the first half of its credit, and run up no debt. Compiling may use all, and advertisements a little more.
  So a tenant with too many events can always narrow its filters and publish. An empty account stops no live event. It only shortens the slices of that tenant's own replays.
- **Separating costs the tenant little,** so one round's evidence is enough: over 10 µs an event in checks, walks and matches, with 2.5 ms for all such tenants together. The round pauses, moves as many filters as its remaining events are worth, and goes on.
  The rest move at 2.5 ms a turn. The filters come from the summary, which keeps them, so nothing is compiled and no client notices.
- **An edge that stays 300 ms late** goes by the accounts' recent totals. If it lacks writing, the heavier tenants share one replay. If it lacks matching, that would match each event twice, so only a tenant with a third of the total is separated.
- **Unloading remains for one case.** The index cannot put one event down half way, and the default quotas allow filters that take over 100 ms for one.

## Measurements

Three brokers on 32 quiet cores, with a tenth of Tidewater as 20 tenants, for 5 s (`bench/load/run small --tenants 20 --costly N --costly-in KIND`). The figures are the other tenants' p99 in ms, in three alternating runs.
The new code still had one thread for a broker, and longer waits for batching.

| Beside them | Before | After | The busiest broker's cores, before; after |
|---|---|---|---|
| Nobody | 9.0, 7.0, 6.3 | 8.4, 9.0, 8.7 | 1.1; 0.6 |
| One filter of 2,000 sums | 10.8, 11.3, 8.7 | 14.1, 12.5, 13.8 | 1.2; 2.9 |
| 20,000 filters that all match | 180, 84, 168 | 51, 32, 86 | 2.0; 1.3 |

The tenant with the sums used to be disconnected, and is now served with the spare cores. That costs the others about 2 ms more. With the matches, the delay is all in the first second, when the filters move.

## Options not taken

| | Why not |
|---|---|
| An index for every tenant | Each index reads every event, so 400 tenants would pay for that 400 times |
| One second index for all costly tenants | They would hold each other up. There are 16, and at first any further tenants had only their checks skipped. With 20 tenants of 2,000 matches an event, those four still made a light one fall behind, where the old rules could unload them. Further tenants now share the 16, and those of one index fall behind together, so that no live round reads it for one and pays for the other |
| Redirecting the tenant's sessions, so that they load into the new index | Loading is paced, so a tenant with 490,000 filters would get nothing for seconds |
| Stopping a tenant's live events when its account is empty | A large tenant with cheap filters may well need two cores of an idle broker |
| Charging for long strings | Their publisher chooses the length. They keep their own ration |

## Wrong guesses

- **That skipping a dropped tenant's checks would see the round through.** Asking about 2,000 filters takes 60 µs an event, and one entry of 4,000 events used up the turn. Hence the pause.
- **That a slice could be a quarter of the time since the last, on every thread.** Where the workers got no processor, each slice made the next longer, and the others' p99 was 139 to 188 ms on a busy machine.
  A slice is now 0.8 ms on as many threads as the last one really kept busy, and it rests while the machine is short of processors.
- **That one average cost would do for all replays.** A cheap replay and a dear one spoilt it for each other, and the dear one threw away nearly half of its checks. Each has its own.

## An independent check

Somebody who had not written it read the moving of filters, the matcher, the round and the encoder, looking for a missed delivery, and found none. Then tenants were separated on three real brokers
while their other sessions subscribed and modified. Every session got exactly the events that it was owed:

- two tenants, whose broker was killed half way, with the default threads and with one;
- 19 tenants, which is more than there are indexes;
- one tenant that was then calm for over a minute, and costly again. Nothing showed whether its filters had moved back meanwhile.

Repeats, and the others' latency, were not checked.
