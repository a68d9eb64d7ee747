# Other threads for an edge's changes

**Status: not in the product.** [The patch](../experiments/changes-beside-rounds.patch) has all three parts.

## The problem

In a burst on three brokers, each edge gets 150,000 changes a second. At about 8 µs each they need 120% of the shard's thread, and the rounds need another third. [Shorter turns](length-of-a-turn.md) divide that time
better, but add none.

## The options

| Option | Verdict |
|---|---|
| Several shards in a broker, each with its connections, sessions and index | Not built. Nine brokers are about what three would be with three shards each, and their bursts are at 30 to 40 ms with changes at 55. So it would halve a change's wait on three, and still miss both targets. Each shard repeats the matching, which is about 0.2 cores, and the lock would have three takers more. It remains the only design whose capacity for changes grows with the cores |
| **A worker updates the index** while the shard takes the other steps. It is fed through a ring, times each tenant's additions, fills its gaps with removals, and is waited for before a round | Built |
| **Workers compile a backlog** during the round, from their own copy of the selectors | Built |
| **The shard admits changes during a round** that workers have. No index has the new versions, so the workers never meet them. A session's first filter and a new form wait | Built |

## Measurements

The method is that of [length-of-a-turn.md](length-of-a-turn.md#the-tool). Times are in ms. First, with only the first two parts:

| Load | Variant | Bursts | Change, calm and in a burst | Cores |
|---|---|---|---|--:|
| Three | Both | 39, 42 | 40, 109 | 7.3 |
| | No worker for the index | 48, 38 | 45, 117 | 6.9 |
| | No compiling ahead | 45, 37 | 42, 116 | 7.2 |
| Nine | Both | 74, 31, 39 | 26, 63 | 12.3 |
| | Neither | 45, 29, 44 | 25, 63 | 12.1 |
| `logs` | Both | 88, 48 | 28, 86 | 11.6 |
| | No worker for the index | 43, 58 | 27, 93 | 11.8 |
| | No compiling ahead | 40, 42 | 28, 88 | 11.4 |
| Twice the rates, on six, with no bursts | A worker for the index; none | 20 to 22; 21 to 26 in most seconds | 41; 42 | 14.6; 14.2 |

So each takes at most 8 ms from a change's 115 in a burst, and nothing from events.

Then with all three parts, as in the patch:

| Load | Variant | Bursts | Change, calm and in a burst | Cores |
|---|---|---|---|--:|
| Three | **None, as in the product** | 42, 43, 39 | 41, 111 | 7.0 |
| | The first two | 38, 49, 44 | 36, 101 | 7.5 |
| | All | 55, 51, 51 | 33, 99 | 7.5 |
| Nine | **None** | 29, 28, 25 | 24, 49 | 11.9 |
| | All | 35, 32, 35 | 24, 48 | 12.0 |
| `logs` | **None** | 38, 36 | 26, 87 | 11.7 |
| | The first two | 41, 41 | 25, 65 | 11.3 |
| | All | 48, 48 | 25, 70 | 11.5 |
| `adverts` | **None** | 125, 115, 111 | 34, 123 | 16.1 |
| | All | 152, 160, 125 | 34, 137 | 16.9 |

Admitting during a round makes events later everywhere. The changes that it lets in bring their later steps, which the shard cannot put off, and the round loses the shard's help.
In those runs a round could queue more than a worker was offered, and the shard then indexed most of it alone. The patch has that mended, which changed nothing on three brokers: bursts of 54, 56 and 51 with changes at 104, against 41, 36 and 48 with 113.

## An edge that is behind

`chat` at full size on six brokers, which do not keep up with it. Each row is **one window of 2 s** in one run, with about 540,000 events and 27,000 changes offered to each edge in a second. A row inherits the backlog of the one before it,
and pairs that differ only in the pool's cap differ by a quarter in opposite directions. So only the first row's lead is likely to be real.

| Variant, in the order of the run | Thousands of events matched in a second | Of changes admitted | Percent of the shard's time in rounds |
|---|--:|--:|--:|
| The product, but changes never get over a fifth | 473 | 11 | 56 |
| The first two parts, and no cap on the pool | 302 | 37 | 29 |
| **The product** | 311 | 27 | 29 |
| The first two parts | 380 | 27 | 37 |
| All three | 403 | 26 | |
| The product, with no cap on the pool | 392 | 24 | |

**The workers are idle because a round runs for only a third of the time.** During one, 4 to 5 threads work, at about 4 µs an event. The rest goes on changes, at about 15 µs each, and on the lock and sockets.
Giving changes less only moves the backlog to them. The remedy is to match while the shard takes *all* the steps of changes, or to have several shards. Neither was built. Brokers and generator already took 23 of the 32 virtual cores.

In the same kind of run `follows` kept up with its events in every variant, and its changes waited 0.2 to 1 s. Their additions to the index take 7 µs, so with the first two parts the shard waits for that one worker.

## Wrong guesses

- **That moving the two largest steps would double the rate of changes.** The index and compiling are nearly half of a change. But the shard then admits faster than one worker indexes, and waits for it or does the rest itself.
  And the other steps, reading and the lock are spread so evenly that none is over a tenth of the shard's time.
