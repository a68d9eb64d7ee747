# Replaced values travel only where somebody wants leaves

**Status: stands.** It builds what [cost-of-keys.md](cost-of-keys.md) left.

## The problem

A key on every event raised Tidewater's p99 about threefold, and the brokers' cores by four. A keyed event is logged with the value that it replaces, which only
leaves need. All the same it crossed every link, and nine edges checked, decoded and skipped it. It also came between the events of a run, so each of them repeated its source.

## The options

| Option | Verdict |
|---|---|
| Log no replaced values while nobody wants leaves | A session that is away may want them, and so may a later replay from a time. Not built |
| Keep them in a part of the entry of their own | The primary could then forward the other part undecoded, but that is a new stored format. It would save about 0.15 µs an event. Not built |
| Go by whether a session was opened to take leaves | The Python client, STOMP and `weir sub` always are |
| **Let each fence say whether anybody beyond wants them** | Built |

An edge wants them while one of its sessions has a `Diversion`, or a pending change that asks for leaves. A relay wants them if any child does. Only a primary leaves them out,
so a whole lane of a site gets them for the sake of one edge. Replays always have them, and so does a flow until its first fence.

The flag needed no new model. It is a part of the summary that travels in the fence's own frame, which is how `fence.pml` sends a summary. A session or a change
that needs it is already waiting for a later fence, and takes earlier events from a replay.

Applying an entry to the last values was changed too. It decoded the entry into a list, and worked out each key and its hash twice. It now does each once, 64 events at a time.

## Measurements

Tidewater on nine brokers, with TLS, for 8 s on 32 quiet virtual cores. Each row is one run, and times are in ms. The host withheld under 0.1 processors.

| Load | Build | p50 | p99 | Worst second | Change p99 | Cores | Of those, transit; workers |
|---|---|--:|--:|--:|--:|--:|--:|
| Plain | Before | 8.7 | 32 | 41 | 109 | 11.5 | 3.9; 1.1 |
| | After | 9.0 | 28 | 36 | 94 | 11.5 | 3.9; 1.1 |
| `--key symbol` | Before | 11.5 | 82 | 106 | 213 | 15.4 | 6.0; 2.6 |
| | After | 9.5 | 45 | 54 | 143 | 12.6 | 5.0; 0.9 |
| | After | 9.7 | 43 | 53 | 143 | 12.6 | 5.0; 1.1 |

So keys now raise p99 by 1.4 to 1.6 times, against an aim of 1.5. The two changes were not timed apart.

## What is left

- **The stream's two holders spend 2.2 µs on a keyed event,** on transit's thread and under the lock. By a profile, each takes 0.5 to apply it, and the primary takes another 0.8 to find
  the replaced value and 0.15 to leave it out again. The backup could apply on a worker, as a session table does. Cache misses are about a third of it all.
- **Leaves for every subscription are as dear as they were.** On three brokers at a fifth of the size they doubled the matches and added 60% to the deliveries, since Tidewater's prices keep leaving
  its bands. Every delivery to such a session also passes through its `Diversion`.
