# Timing each hop, and what that changed

**Status: partly replaced.** [one-tick.md](one-tick.md) replaces steps 5 to 7. It replaces the thresholds in [io-threads.md](io-threads.md), and the costs of a turn and an entry in [linger.md](linger.md).

## The problem

With threads, Tidewater on nine brokers had a p50 of 12 ms even without bursts, where an idle cluster has 1.2. Nobody could say where the time went.

## The tool

Each wait has a histogram on its own broker's clock, and `bench/load/hops` adds them up over a run. Most count each byte or event, so that a burst weighs as much
as it does among deliveries. The time in a socket comes from the kernel's stamp, for one read in 17. The kernel keeps the later stamp when it joins two packets, so that
figure is a little low. A batch is timed from its first event, so the waits for an entry and a round are about twice the mean event's.

Figures are from 32 quiet virtual cores (16 of Zen 3), with TLS. Each is **one run of 5 s with one large burst**, so worst seconds that differ by less than a quarter
mean little. *Shared* marks a faster machine on which compilers also ran. Times are in ms.

| Nine brokers, mean (p99) | At first | Without bursts | And with the data in memory | After steps 1 to 4 |
|---|--:|--:|--:|--:|
| In a client's socket, and until handled | 1.1 (9) | 1.0 | 0.7 | 1.1 (7) |
| Waiting for an entry | 0.5 (3) | 0.4 | 0.7 | 0.7 (2) |
| From appended to saved | 6.9 (41) | 6.0 | 3.1 | 2.0 (8) |
| Each link between brokers | 2.2 (18) | 1.9 | 1.3 | 0.7 (6) |
| Waiting for a round, and the round | 6.0 (41) | 4.9 | 4.3 | 4.3 (25) |
| Until written to the client | 1.8 (12) | 1.6 | 1.1 | 1.1 (6) |
| A turn | 1.5 (8) | 1.5 | 1.2 | 0.5 (4) |
| **Delivery: p50, worst second** | 14.3, 104 | 14.8, 36 | 10.0, 43 | 8.7, 63 |

Where a row is several timings, its p99 is the sum of theirs. The last column also has cheaper rounds, changes and flushes, which have entries of their own.

**The loops were 95% busy when calm.** Sockets took 5.5 of their 8.4 cores: 193,000 writes a second at 19 µs, and 134,000 reads at 13. An event waited for about twelve turns.

## The steps

1. **Sockets leave the loop by the loop's load, not by their own.** Three parts of a full loop can each stay under 60%, so nothing ever left. And a link was read 256 KiB a turn, which
   with turns of 5 ms is less than a heavy load sends. The p99 of `payments` was 1,016 and of `logs` 2,753, against 109 and 229 with the old threshold at 25%. The two fixes were not measured apart.
2. **One arena.** Half of the threads allocated from a second one, whose memory nobody had faulted in. Clearing pages took a core of the workers' 7.7 in a burst, and then vanished from the profile.
3. **Events first.** Streams, logs and relays work, their output leaves and the flush starts before the edge works. Publishers are read in a group apart from their tenant's subscribers.
   From appended to saved went from 3.4 to 2.4 (shared, with step 2 and cheaper changes).
4. **Peers stay on the loop until it would be full.** Clients leave at 40%, because a round's writes come together and would stop the loop for a millisecond.

   | Peers leave at | Nine: p50, worst second, cores | Three |
   |---|---|---|
   | 60% | 11.3, 94, 17.4 | 12.3, 76, 11.0, with 7 threads for clients |
   | Never | 8.7, 63, 16.5 | 11.3, 74, 9.5, with 3 |

5. **A turn lingers by its cost**, up to 0.5 ms, but the end of a flush or a round starts one at once. Doubling `linger` had left the time to save unchanged (2.1), so
   short turns bought little. Turns fell from 33,000 a second to 25,000, and cores from 11.7 to 11.5 (shared).
6. **An entry waits 2 ms under load, not 1.25.** It costs eleven packets. Writes fell from 239,000 a second to 219,000 (shared).
7. **In a burst, entries and rounds wait twice as long**, up to 6 ms. Packets had cost as much in a burst as outside one. These runs took 8 s, with two bursts.

   | p50, worst second, change p99, cores | Nine | Three | `payments` |
   |---|---|---|---|
   | Before | 9.2, 48, 80, 15.5 | 11.5, 46, 147, 9.2 | 9.5, 62, 90, 12.3 |
   | Rounds always 1.4 times as far apart | 9.7, 52, 76, 14.5 | 12.8, 42, 221, 8.1 | |
   | That, and both 1.4 times again in a burst | | | 11.0, 58, 94, 11.8 |
   | 1.4 times, with other threads at a lower priority than the loop | 9.5, 41, 66, 14.2 | | |
   | Always twice | 10.8, 42, 66, 13.6 | | |
   | **Both twice, in a burst only** | 9.0, 37, 62, 14.0 | | |

   The last is best in three figures of four, but its lead is about the noise of one run. The limit of 6 ms was added afterwards, because of the changes on three brokers.
8. **Sockets and connections are fetched ahead.** With 30,000 connections the profile lost about 0.15 cores of 9 (shared). The other misses are in OpenSSL and the kernel.

## Wrong guesses

- **That the kernel placed threads badly.** A woken worker waits 150 µs for a core even when half of them are idle. But every core was equally used, and nothing below helped. Waking a halted
  virtual core probably takes that long.

  | p50, worst second | Unchanged | Pinned to cores | Slices of 0.3 ms, and 1 ms for workers |
  |---|---|---|---|
  | Nine | 8.7, 63 | 9.5, 56 | 9.2, 78 |
  | Three | 12.3, 76 | 12.8, 84 | 12.5, 92 |

- **That less lingering is what a burst needs.** With `linger` at 500 µs, nine brokers had a p50 of 12.0 against 8.7, but a worst second of 51 to 53 against 63, on 12.5 cores against 16.5.
- **That the many budgets of a turn hold events up.** One scheduler was to replace them. But once sockets had left the loop, 99% of its time was in turns of under 4 or 5 ms, in the
  scenarios `uncover`, `slow` and `firm-remake` too (shared), and no sliced job stood out in the longest. So the order of step 3 was built, and the budgets stay.
- **That bare acknowledgements of TCP were worth avoiding.** They are a fifth of the packets, or by arithmetic 0.2 cores.
