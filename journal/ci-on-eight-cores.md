# CI on eight cores

**Status: stands.** It divides the stages of [ci-in-one-queue.md](ci-in-one-queue.md) in two.

## The problem

CI now has 8 cores, 32 GiB and 90 minutes, which is at most 720 minutes of processor time. A whole run took about 750 with warm caches, and about 1,100 with empty ones.

| Work | Minutes of processor time | Measured on |
|---|--:|---|
| Builds for release, and the three releases | 51, 78 | 8 cores |
| The program under AddressSanitizer; all that runs under ThreadSanitizer | 60; 31 | 8 cores |
| The other tests' build under AddressSanitizer, the fuzzers' build and clang-tidy | About 150 | Estimated, since their runs were interrupted |
| End-to-end cases for release; the referee and the promise check | 52; 15 | 8 cores |
| Unit tests under ThreadSanitizer; the fuzzers; Spin | 18; 15; 10 | 8 cores |
| Other unit tests, and the simulator for release | 76 | 8 cores |
| **The audit** | 79 to 108 | 32 cores |
| **End-to-end cases under the two sanitizers** | 275 | 32 cores |
| **The simulator's scripted tests under AddressSanitizer** | 87 to 160 | 32 cores |

## Options

| Option | Verdict |
|---|---|
| Run fewer at once | It is the sum that does not fit |
| Fewer seeds, shorter audits, or a sample of the cases | Rejected, since it checks less |
| Count on warm caches | Even then it takes over 90 minutes, and a new machine must pass too |
| **Run the last three rows apart, on a larger machine** | Chosen. `.ci/run large` has the same commands, seeds and limits |

The audit and the sanitized cases want a lane of 16 cores anyway. The simulator's tests do not. They moved only because a run with empty caches would otherwise take 80 to 95 minutes, by these sums. The same tests still run in every run without the sanitizer.

**What it costs:** a change can now pass CI with a memory error or a data race that only a whole broker shows. Somebody must run `.ci/run large`.

The first run of that, on 32 cores and 64 GiB, ran out of memory while it compiled the simulator beside the cases. The machine stood still for 100 s, and 31 cases failed at once. So on such a machine the stages run in turn.

## The runs

| Machine | Stages | Caches | Result |
|---|---|---|---|
| 8 cores | The usual ones, at `92f68363` | Warm | 868 jobs passed in 32 minutes |
| 32 cores | `asan_simulator` | Partly built | Its 43 jobs passed in 11 minutes |
| 32 cores | The audit and both sanitized passes | Built | 1,268 jobs passed and 9 failed in 14 minutes |
| 32 cores | `tsan_end_to_end` again, with room on the disk | Built | 640 jobs passed in 5 minutes |

Of the nine, two found links to this entry, which had not been written. The other seven ran under ThreadSanitizer in the half minute for which the disk was full. Six had that in their logs. In the seventh the benchmark counted
131 answers as wrong or refused while a publisher awaited room. Its report was cut short, so that they were refusals is an inference.

No run on 8 cores went from empty caches to the end. By the table it would take about 70 minutes. The aim of 15 minutes is missed.

## Jobs that failed

| Job | Cause | Mend |
|---|---|---|
| The client's fuzzer left a connection open | **The product.** A pause in reading counted as hearing from the broker. If it had been silent for a while, the client became up to three times as patient with it | A pause starts the wait again, and teaches nothing. 279,000 further inputs found nothing more |
| The console's case of an absent session clicked a stale element | **The product.** A finding that came or went resized the map, which made every broker's element again | The elements are moved. That case now finds and clicks in one step, and a new one clicks with the pointer on a page at rest |
| The console's case of a failover waited for a link to `a4` | **The product,** by inference from the logs. The page's broker died 1.3 s after another, while `a4` was taking over, and the page offered only brokers that had been ready | It offers all that were not down. No test forces that moment |

The fuzzers' seeds are fixed, but their inputs still differ between runs. The failing one had not come in any earlier run of the same commit.

The fuzzers' build never hit the cache in another checkout. Without precompiled headers it takes 1 minute of processor time there, in place of 35.

## Found by second readers

- `weir node` waited for an etcd member's trial run only if the member had been alive when the node was told to stop. With both signalled at once and no broker, the port was still busy in 4 of 15 runs. The group is now ended when the member is reaped.
- **A wrong answer.** A fence that waited behind entries could be handled after one that had overtaken it, and so undo that one's request for replaced values. A new subscription then missed leaves until the next fence. It took a backlog
  of entries at a primary and a wider advertisement, and showed in 4 of 4 runs with a paused primary. A fence that may have been overtaken now omits nothing.
