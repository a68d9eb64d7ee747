# The pace of changes

**Status: stands.**

**Decision.** A busy edge opens all its change batches together, about every 8 ms. A session may have several batches open. Nothing limits a stage
to fewer changes than arrive in a round.

## The problem

On nine brokers, taking Tidewater's changes away took the events' p99 from 56 ms to 15, and saved about 2 cores in the brokers and 1.5 in the load generator.
A change's own p99 was 160 ms there, and seconds on `listings`.

**The first guess was wrong.** It was that events wait behind changes, since they are held while one is logged. Of 96 million deliveries 61,000 were held,
which is 0.06%. Changes delay events by the processor time that they take, and much of that is packets: clients sent 122,000 a second, and 47,000 without changes.
A packet costs its two ends about 35 µs. [The cost of each change](cost-of-a-change.md) has the rest.

## Fewer packets

A confirmation takes a client's waiting changes with it, and those bring the next checkpoint. Several such chains ran side by side on each connection.

Nine brokers on 32 virtual cores, with TLS. Each figure is one run of 6 s, and times are in ms. The host withheld up to one core.
Reads include about 85,000 from publishers and peers.

| What waits | Reads a second | Cores, brokers + generator | Worst second | Change p50 | Change p99 |
|---|--:|--:|--:|--:|--:|
| Nothing | 143,000; 145,000 | 16.7 + 6.8; 16.5 + 6.6 | 104; 78 | 31; 31 | 143; 109 |
| **The edge opens batches every 8 ms** (the second run also has fences 5 ms apart) | 113,000; 119,000 | 16.0 + 6.4; 16.3 + 6.5 | 61; 62 | 38; 36 | 104; 102 |
| Every 12 ms (the second run also has fences 6 ms apart) | 108,000; 97,000 | 16.3 + 6.3; 15.9 + 6.2 | 70; 84 | 39; 42 | 113; 123 |
| The client spaces its packets by up to 10 ms | 97,000 | 15.8 + 6.2 | 86 | 42 | 117 |
| Both edge and client | 118,000 | 16.5 + 6.3 | 62 | 38 | 106 |

Fences alone do not set the pace. On a shared machine, spacing them by 6 or 10 ms in place of 2.5 left 121,000 and 115,000 packets from clients.
A session's next batch still opened whenever its last was answered, and a client still sent after 10 ms.

The client's spacing was dropped, since beside the edge's it saved no packets and held each confirmation for 4 ms. Later, when fences took 5 ms, one run each at 4 and 8 ms had the
same cores (16.0 + 5.8), worst seconds of 57 and 63, and a change p99 of 98 and 92. So the exact figure matters little.

Pacing the opening synchronises every step. Confirmations and new changes then arrive together, so they share log entries, compile jobs and fences.

## Several batches at once

A fifth of the sessions make 20 changes a second each, and a batch is open for 10 to 14 ms. By arithmetic, a sixth of all changes then found their session's last
batch still open, and waited for its answer. In a burst most did.

A later batch may now open if the session is live, holds no events, and the batch changes other subscriptions. Matching needed no change, since it compares the
filters before all open batches with those after all. `tests/model/overlap.pml` holds in 4.1 million states, and breaks without any one of its three rules. With the rule about held
events removed from the broker, 5 of 100 simulator seeds failed.

Logging a change while its confirmation travels would save a step too. It was not built: after a crash the next edge would have to change filters in the middle of a replay, so it would need a history of versions.

## Limits that throttled changes

- **A compile job held 128 changes**, a broker with three threads ran one job at a time, and in a burst that waited for the round to end. On three brokers the p99 from arrival to admission was 98 ms. With 512 it is 5.
- **Slices of index updates went by an estimate that grows with the number of a tenant's forms.** `listings` has thousands, so its changes queued for 1 to 5 s while the workers had time.
  The tenant is still charged by that estimate, but slices go by the plain one and by the clock.
- **What one slice of additions left over had the next slice to itself,** and a slice had only as much time as matching, or 2 ms if the edge worked twice between two rounds. Now it also takes what has
  come since, and has twice the time of matching. On three brokers and a shared machine, the p99 from arrival to opening went from 82 and 82 ms to 41 and 57. The events' worst second was 60 and 44 before, and 54 and 70 after.
- **A batch waited until the slice with its filters had been collected.** A slice also removes filters, and ends after its round's deliveries, so that was often a round later. Now the worker publishes its progress.
  Opening less the fence took 1.49 mean rounds in two runs before, and 1.30 and 1.40 after. The machine was too disturbed to show more: the change p99 was 139 and 70 before, and 104 and 135 after.

## Two more packets saved

Neither was measured alone.

- Routine checkpoints wait for the next opening, so that their confirmations need no packet of their own. By arithmetic that is 3,000 packets a second on nine brokers.
- A change behind an unanswered one of its own session waits for a confirmation or the answer for up to 200 ms. With a connection for each session and slow rounds, nearly every change had its own packet.

## Where it ended

**No loaded row met its target for changes.** These are single runs of 5 to 9 s on 32 virtual cores, as worst second and change p99, in ms.

| | Quiet, before the last two limits above were lifted | 948f831b, while the host withheld 2 to 4 cores |
|---|---|---|
| Nearly idle | 3.0, 6.3 | |
| Nine brokers | 63, 92 | 209, 287; 160, 262 |
| Three brokers | 46, 168 | 152, 205; 188, 254; 102, 152 |
| Twice the rates, on six | 38, 104 | 868, 1,343; 737, 1,147; 418, 737 |
| `listings` | | 524, 705 |

The right column shows only that a change's p99 is now 1.3 to 1.8 times the events' worst second. It had been 3.7 times on three brokers, and 14 times on `listings`. It cannot rule out that something became slower.

The time for additions still follows the estimated time of matching. So a load with few matches and very many changes may still be throttled.
