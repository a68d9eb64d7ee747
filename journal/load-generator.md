# The load generator

**Status: stands.** `weir bench` computes its load from a seed, so that any machine can make a part of it, and checks
deliveries between bursts, so that checking does not distort latency. A short run is now [checked afterwards](cheap-clients.md).

Timings are single runs on a 32-core machine that was busy with other work. They show proportions, no more.

## A load that any machine can make a part of

The reference generator draws everything from one sequence, and walks each price forward as it goes. That cannot be split
between threads or machines, and the audit could not make one publisher's events again without all the rest. So here
every client and every filter has its own sequence, and a price is a pure function of seed, symbol and time: eight random
zigzags whose sum has the variance of the reference's random walk. Bursts bend time instead of changing the rate of the
next gap, because a subscriber who acts five times a second would step right over a 5 ms burst.

Two seconds of events against the standing 2M filters, through the same evaluator:

| | Events | Bytes a selector | Fan-out: mean | median | p99 | largest |
|---|---|---|---|---|---|---|
| Reference trace | 957,120 | 78.0 | 23.2 | 1 | 449 | 12,541 |
| Built in, seed 1 | 957,651 | 77.9 | 21.8 | 1 | 407 | 11,739 |
| Built in, seed 2 | 955,950 | 78.0 | 23.2 | 1 | 436 | 12,990 |
| Built in, seed 3 | 957,564 | 77.9 | 23.5 | 1 | 460 | 11,321 |

Volume floors are calibrated on a sample of 400,000 filters and not on the very ones used, so the mean varies by a few
percent between seeds. Making the workload takes 0.08 s, an event 150 ns, and a filter with its parse 880 ns.

## Auditing by indexing the events

A count and a hash for each session would be the cheapest check, but while filters change there is no one right answer to
compare with: events that race a change may come or not. So the audit keeps 12 bytes a delivery and applies the rule for
what is owed to each.

To find what 2M filters accept it indexes the events, two seconds at a time, and looks each filter up. Past events do not
change, so sorted arrays are enough, and the method has nothing in common with the broker's. One window against all 2M
filters takes 8 to 10 core-seconds, and a sample of sessions proportionately less. Only this design was built.

Between machines, the audit needs to know when each event was acknowledged. Carrying that in later payloads fails, since a
subscriber sees few of a publisher's events, and putting it in result files would make them megabytes. The shards exchange
it through the reference after the run, which also gives the barrier that the final markers need.

## The cost of checking 11M deliveries a second

Measured at full load against a throwaway in-memory forwarder, with 16 threads and no audit:

| | Generator's cores | Share in the checks |
|---|---|---|
| Each delivery checked as it comes (commit ddf7240) | 11.8 | 34% |
| In batches of 64, with `__builtin_prefetch` | 11.5 | 33% |
| The same with transparent huge pages | 10.9 | |
| In batches, with prefetches that survive, and leaves evaluated in line | 7.3 (see below) | about 15% |

The guess had been 150 ns a delivery and six cores in all. It was nearer 350 ns, for a chain of four cache misses: session,
table, filter, and the publisher's last number. Batching gained nothing at first because GCC had deleted the prefetches:
it takes a function that does nothing else to have no effect. In the last run the machine was so busy that the forwarder
fell behind and sent larger batches, which flatters the cores; the share is the better guide. The largest single cost is
now the client library's table of repeats, at 16%.

Eight threads were the first default, and could not keep up with bursts of five times the mean (lateness p99 106 ms, with
every session audited; 5 ms with 16 threads and none). Threads that sleep cost little, so the default is now 17.

## Getting out of the way of a burst

At full load each of the 17 threads needed more than a core in a threefold burst, and the generator's lateness counted
against the brokers. Only two things must be done on time: handing a request to the library, and reading the clock after a
delivery. So now:

- Events and filters are made up to 0.6 s ahead.
- A delivery is timed and written to a transcript, one for each connection. The same checks as before read it some 0.2 s
  later, with the answers to changes in their places. Beyond 64 MB unchecked in a thread, checking comes first.
- Both are done between turns, and not while the thread's traffic is 1.3 times its usual (`lulls.h`). Threads at idle
  priority were not tried: one that lost its core while holding the allocator's lock would stall a reader all through a burst.
- Publishers have threads of their own, there are 29 in all, and they ask the kernel for short slices.

Both generators against the same 80 brokers, seed 1, 8 s, one run each, with 9 to 10 cores of other work at idle priority.
The parts were not measured one by one.

| | Before (df683c9) | After |
|---|---|---|
| Generator's cores | 5.55 | 4.48 |
| Of which user time | 3.9 | 2.95, of which about 1 waits for a lull |
| Lateness p99, ms | 21.0 | 3.1 |
| Publish acknowledgement p99, ms | 72 | 25 |
| Delivery p99, and the worst second's, ms | 76, 117 | 29, 51 |

The reference trace, a little earlier, took 5.0 cores with a lateness p99 of 6.1 ms.

The aim was half the cores, and was missed: the work was moved more than it was cut. 1.4 cores are the kernel's, 0.65 the
checks, and no other function but the library's delivery loop has more than about a tenth of one.

**Wrong guess.** That an event which comes on many of a thread's connections should be kept and decoded once, and found again
by its ID. The look-up was a cache miss, and user time rose to 4.2 cores. A transcript that is written and read straight
through is cheaper, although it decodes every copy. That version was not kept.

## Its share of a burst

Measured with `experiments/generator-probes.patch` on 80 brokers (`bench/results/last-hop-exploring.txt`). An event is handed
over 0.6 ms late at the median, and a delivery lies unread for as long; at p99 each is 2 to 4 ms. In a threefold burst the
generator takes 5 cores and the brokers 16, and no thread of it is full. So of a burst's 30 to 50 ms, a few are its own.

- **Stalls.** Publishers' lateness had a p99.9 of 9 to 18 ms in most runs. Each stall was the first touch of one huge page, which took 5
  to 10 ms in these virtual machines. The generator now takes no new huge pages while the clock runs, and the p99.9 is 3 to 4.
  Raising its priority had done nothing for it.
- **Chores** came back at 5 cores as soon as a burst ended, while the brokers were still catching up. They now wait as long
  again, and take an eighth of a thread unless they pile up. This was not measured alone.
- **Threads.** 17 instead of 29 take a tenth less time. With 11, they fall behind in bursts.

Three rounds of 13 s against the same brokers, on a quiet machine (`bench/results/generator.tsv`):

| | Cores | p99, ms | Worst second |
|---|---|---|---|
| Before; the host held up the second run | 6.6, 6.8, 6.5 | 27, 51, 27 | 35, 68, 32 |
| The first two changes | 6.8, 6.7, 6.8 | 34, 29, 26 | 46, 56, 32 |
| **All three** | 6.3, 6.0, 6.1 | 26, 26, 24 | 45, 35, 29 |

The worst second did not move beyond the noise, and the aim of a much cheaper generator was missed again. A third of its time
is the kernel's, and the rest is cache misses spread over the checks and the library. A mean fan-out of 100 still fills the
machine, with 17 cores for the brokers and over 9 for the generator.
