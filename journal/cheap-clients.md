# Cheaper clients and a cheaper load generator

**Status: partly replaced:** [the edge now spaces the packets](pace-of-changes.md). **The aim of 3 cores was missed.** The generator checks filters after the run and has fewer threads, and a busy client
sends fewer packets.

## The problem

On one machine the generator shares the cores with the brokers. On Tidewater with nine brokers and TLS it took about 8 of 32 hardware threads, against
a computed floor of 1.3 for reading. Two machines appear below. The *busy* one is a Xeon that was compiling at idle priority, where the same work counts
for about a third less. The *quiet* one is an EPYC with 16 cores and SMT. Every figure is from one run of 4 to 6 s, unless two are given.

| Cores at `5a48eec9`, busy machine, summed from a profile | |
|---|--:|
| Kernel: 110,000 sends, 155,000 reads and 20,000 sleeps a second | 2.4 |
| OpenSSL, of which the cipher itself is 0.25 | 0.9 |
| Decoding and checking deliveries | 0.8 |
| The library's `Inbox` | 0.8 |
| Timing and recording deliveries | 0.45 |
| Changes, publishing and turns | 0.7 |

So about half is a cost for each packet. The floor had counted no sends, no TCP acknowledgements and no wake-ups, and on a loopback the sender also
pays for the receiver's side of TCP.

## Checking afterwards

A transcript held every copy of every event, 5.5 million a second, and each was decoded again to be checked. With optional attributes, finding each copy's
shape and payload cost more than evaluating its filters. Keeping that until the end would take 480 MB a second.

Now the stamp is at the end of the payload, where it is found without decoding, and its checksum covers every byte. It is verified on arrival. That is stricter than
before, when a payload's bytes were not checked. The transcript then names the event in one word and each delivery in another. The checker makes the
events again from the workload, once for all threads. It keeps copies of the sources, so that it can make an old block again, and a long run can check as it goes in bounded memory.

This took the generator from 5.8 cores to 4.2 on the busy machine, both with the record layer below. [An earlier attempt](load-generator.md) to
decode each event once had lost, because it looked the event up while reading. Here the look-up happens in the checker, and is prefetched.

## Fewer packets

A confirmation took the waiting changes with it, and those brought another checkpoint. Each packet that left for another reason began one more such chain, so a
firm's connection had three or four going, and sent 175 packets a second. Now the link times one change at a time. If answers take over 5 ms, it spaces its packets by half
the excess, up to 10 ms. A fixed spacing would not do: an almost idle cluster with one firm has the same rate on that connection, and must answer within 8 ms.

| Quiet machine, 17 threads | Generator's cores | Delivery p50, ms | p99 | Change p50 |
|---|---|---|---|---|
| No spacing | 7.0, 6.9 | 13.8, 13.3 | 115, 72 | 35, 34 |
| **Changes and confirmations spaced** | 6.6 | 12.3 | 76 | 39 |
| Events spaced too, by up to 2 ms | 6.5, 6.5 | 12.5, 12.8 | 82, 84 | 38, 38 |

Subscribers' small packets fell from 69,000 a second to 34,000, and a change takes 4 ms longer. The brokers' cores did not fall, since their loops were full either way.
Spacing events removed only 3,000 packets of 48,000, and was dropped.

A timer used to make the client read every socket, in case a broker had been taken for silent. With spacing that made 28,000 empty reads a second. Now only a timeout does so,
and sessions share the timeouts for their progress. These two were not measured alone.

## Fewer threads

| Quiet machine | Generator's cores | Delivery p50, ms | p99 | Lateness p99 |
|---|---|---|---|---|
| Tidewater, 17 threads | 6.5, 6.5 | 12.5, 12.8 | 82, 84 | 1.6, 1.6 |
| 10 | 5.7, 5.6 | 12.5, 11.5 | 55, 63 | 2.7, 1.9 |
| 7 | 4.9 | 14.6 | 84 | 6.4 |
| `listings`, 17 | 6.4 | 17.9 | 197 | 1.6 |
| 10 | 5.5 | 18.9 | 279 | 2.2 |

The default is now 11 for Tidewater, and more for larger events.

## The audit of heavy loads

The audit gave each session to one thread. The heavy loads audit only 15 sessions, so half of the cores had nothing to do, and each filter that could not be looked up
read a million rows from memory. Now filters are spread over the threads, and those that must scan do so together, 256 KiB of rows at a time. LIKE also skips to
the next place where its text occurs; it agreed with the old code on 38 million small cases. Together these took the audit of 4 s of `logs` from 3.1 s to 1.2, and
of random load 12 from 1.7 s to 0.8.

## Where it stands

| Busy machine | Tidewater | `double` | `logs` | `payments` | Random 11 | Random 12 |
|---|--:|--:|--:|--:|--:|--:|
| Generator's cores before | 4.9 to 6.5 in three runs | | 4.3, over 2 s | | | |
| Now | 3.5 | 4.3 | 3.3 | 3.3 | 3.4, with the brokers behind | 3.1 |

| Quiet machine | Tidewater | `double` | `payments` | `adverts` | `telemetry` |
|---|--:|--:|--:|--:|--:|
| Generator's cores | 5.9 | 6.7 | 5.5 | 5.1 | 4.9 |
| Lateness p99, ms | 2.2 | 1.9 | 1.4 | 2.0 | 1.8 |

With a connection for each session it still took 12.1 cores there, against about 13 before.

For 20 s of `payments` on the busy machine, it took 6 s before the run, 11 s after it, and 4.8 GB. No thread was over 58% busy in any tenth of a second, yet lateness had a p99 of 25 ms there, probably from waiting for a core.
A run of 210 s at a twentieth of the scale, with slow readers, was checked as it went and took 0.9 GB.

Of Tidewater's 3.5 cores, 1.5 are the kernel's, for 86,000 sends and 140,000 reads a second. The edges' rounds decide the reads, and the generator's quantum most of the sends.

## What gained little, or was not adopted

- **A TLS record layer of our own** (`experiments/own-tls-records.patch`). OpenSSL did the handshake and the cipher, and 300 lines did the rest of TLS 1.3. It agreed with
  OpenSSL in tests, and took the generator from 6.5 cores to 5.8 on the busy machine. Brokers pay the same cost for each record. It was not adopted, because it is security code
  that would have to be kept for ever beside OpenSSL's. Only building records in a buffer of the thread's was kept.
- **Two passes in the `Inbox` instead of three.** The guess was a third of its time. It went from 0.61 core to 0.56, and a micro-benchmark could not tell the two apart. It was kept for being simpler.
  A third of the first pass is spent waiting to issue its prefetches.
- **TCP acknowledgements** are 36% of all segments on the machine. Nothing was tried against them.
- **Varints without branches** in the `Inbox` made its micro-benchmark a fifth slower, since each length then waits for the one before.
- **Issuing a batch's prefetches together** took the `Inbox` from 0.100 and 0.109 of a core to 0.094 and 0.092, on a fifth of `payments`, with an event that comes with its shape no longer copied. Both were kept.
- **Hashing a stamped event in pieces of 128 bytes,** to avoid the fixed cost that XXH3 has beyond 240, took the same 30 to 39 ns for 300 to 400 bytes.
