# Longer slices on fewer threads

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

**Decision.** A live slice has about a millisecond of work, and a thread is woken only for every second one.

## The problem

Several loads missed their targets by less than half, with a third of the 32 virtual cores idle even in a burst. The guess was that some serial stage held the rest up.

Trials had a threefold burst in every second, so their p99 is that of a run's worst seconds. Figures are in ms, from the quiet machine at `7fbcd3fa`, and from one run of 6 s each.

| Median and 90th percentile in the second half of a burst | `payments` on six | Tidewater on three |
|---|--:|--:|
| An event's age when it reaches the edge | 14.7, 22.8 | 11.6, 17.6 |
| The period of rounds | 5.5, 8.8 | 6.0, 9.8 |
| Matching after the round is due | 2.3, 4.6 | 1.9, 3.9 |
| Encoding | 0.8, 2.9 | 1.2, 2.9 |
| The update of the index, beside that | 0.3, 1.4 | 1.5, 5.4 |
| Until the loop notices | 0.3, 1.7 | 0.3, 1.1 |
| The rest of that turn | 0.9, 1.9 | 1.2, 2.4 |
| A job of writes | 2.0, 5.4 | 2.1, 5.3 |
| The event's age on delivery | 31.8, 41.7 | 25.4, 33.1 |

No stage stands out. Each is two to six times as long as when calm, and nearly half of the time has gone before the edge. But the trace showed two kinds of waste.
One batch of 3,000 events woke eight threads, and each one's first slice took about twice as long as its second. And a slice of 400 events had to parse its batch from the start.

## The options

Each switch was on in half of the seconds of one run, in an orthogonal design (`experiments/round-switches.patch`). The figures are the effects on each second's p99, in percent.
The first two loads ran for 32 s, and their noise is about 4. The others, and the rows with an asterisk, ran for 16 s, and theirs is 5 to 8.

| Switch | `payments` | Three brokers | `logs` | `adverts` | Nine brokers | |
|---|--:|--:|--:|--:|--:|---|
| **A thread is woken only for several slices** | -7 | +3 | -9 | -6 | -13 | Adopted |
| **Slices of 1 ms, not 0.2 or 0.3** | -8 | -1 | -6 | -9 | -6 | Adopted. It halves the time for decoding in a burst |
| Both, against neither | -14 | +2 | -14 | -13 | -18 | |
| Twice the shards | -2 | -4 | +10 | +10 | +3 | Adopted only with many threads |
| Rounds 0.7 times as far apart | +6 | -2 | -7 | -8 | +8 | |
| No limit on live jobs by the loop's slowdown | 0 | +3 | +5 | +8 | +8 | |
| The generator reads once in a quantum, not twice | +4 | +1 | -4 | -1 | -5 | |
| Early slices half as long * | +6 | 0 | | | | |

The adopted slices have 1.2 ms, where the trial's had 1 to 1.2.
Waking the same threads for matching every time, and others for sockets, made no difference on a busy machine.

Going further gained nothing clear, and was not adopted. These effects are from the busy machine, where the noise is 5 to 8.

| Switch | `payments` | Three brokers | `logs` |
|---|--:|--:|--:|
| A thread for every fourth slice | -5 | -8 | +1 |
| Early matching waits for 0.9 ms of work, not 0.3 | -5 | +1 | +5 |
| Half the shards | -2 | +8 | +4 |
| Rounds 1.5 times as far apart in a burst | -2 | -5 | -6 |

## Bytes

An event's body is sent once for a connection, however many of its sessions match. The exceptions are held events, which were about 0.1% of deliveries, conflated ones, replays, and an event that a leave interrupts.

A shard fetched three lines of every event, its own or not, and two lines of room in each output. It now fetches the whole of its own events, and room for one more as large.
In `delivery_bench`, with both binaries running at once, that took 27% off encoding for `logs` and 8% for `payments`. It added 3% for Tidewater. Always fetching four lines ahead added 10%.

A table of 64 shapes for each frame was counted on the loads' events, and not built. It would save 24% of the bytes on `payments`, 25% on `adverts`, 10% on `logs` and `telemetry`, and none on
the other three shapes. On 20 random loads it would save 0 to 32%, and 8% on average. That is 1 to 2% of the machine by estimate, for a second format of deliveries.

## The generator

Two or three of its nine reading threads were fully busy from the middle of a burst of `payments` until 50 ms after it.

| Change | Gain |
|---|---|
| More threads | The median second's p99 on `payments` was 44.5 with 12, 39 with 17, and 36 with 22. On `logs` 22 made it 50 for 45, and on three brokers 19 changed nothing. The default lies between |
| A stamp's checksum is four CRCs, not XXH3 | A third of the time for verifying `payments`, and nothing clear on `logs`. It still covers every byte |
| Freed memory stays resident, and some is touched before the run | Not timed. Readers had stopped for 2 ms at a time in calls to other processors, probably to give memory back |
| The client's `Inbox` in one pass (`experiments/inbox-in-one-pass.patch`) | None in a cluster, and up to half as slow again for short frames. Not adopted |

## Wrong guesses

- **That idle cores called for more parallel work.** Nearly everything that woke more threads lost, and waking fewer won.
- **That the `Inbox` waits for its table of highest numbers.** A highest number for each row made reading it needless. The misses for routes and listeners, which two passes overlap, then took the time instead.
