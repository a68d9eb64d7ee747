# CI in one queue

**Status: partly replaced.** It replaces the schedule of [build-and-ci.md](build-and-ci.md), and [ci-on-eight-cores.md](ci-on-eight-cores.md) divides its stages in two. **The aim of 15 minutes was missed: a cold run takes about 27.**

## The problem

CI took 35 to 57 minutes on 32 cores, by the machine. Its stages waited for each other at barriers, and the two sanitized passes of the end-to-end cases ran last, in turn.
A skipped stage passed, and so did a fuzzer that had tried 18 inputs.

A first estimate put the work at about 350 core-minutes, so that a better schedule alone would reach 15 minutes, which is 480. **That guess was wrong.** The work is about 830, even after the savings below.

## The design

`.ci/scheduler.py` has one queue, longest first, with two kinds of job.

- A *timed* job depends on the clock: a real cluster, a unit test with threads, or a fuzzer, whose limit for one input is in seconds. It starts only when its share of a lane of 16 cores is free.
  It has its own network, mounts, process IDs and session. A share is about 1.4 times what the job was seen to use.
- *Filler* is all the rest: compilers, clang-tidy, Spin and the simulator. It runs with `SCHED_IDLE`, in one session of low weight.

Sessions matter because the kernel divides processor time among them first, and heeds a priority only within one. The audit gives each broker a session, so no weight holds for it. It has a lane to itself.

**Rejected: a few cores for each case.** A broker sizes its pool by the cores that it sees. Six brokers on four cores get one thread each, and ThreadSanitizer would have nothing to watch.

**Tried and dropped: raising the timed jobs' weights ninefold.** The audit's brokers fell back to the usual weight in their own sessions, below their own drivers and every case beside them.
In that run the series `hostile` waited 120 s in vain for `never_read` to take hold. Its logs were not kept, so starvation is an inference. The whole scenario takes 29 s alone on four cores, and 36 s in the audit's own lane.

## What each change saves

| Change | Measured |
|---|---|
| A folder's test files are compiled together, each in a namespace of its own | Eight stories take 34 s, and one alone about 20. With AddressSanitizer they take 93 s, and one alone about 50 |
| ThreadSanitizer builds only what runs there | Its unit tests take 3.6 core-minutes to build |
| clang-tidy checks a folder's files together | Six files take 29 s, and one alone 19. Each is still parsed alone, for about 9 s, since nothing else shows that it includes what it uses |
| The releases are kept by commit, outside the checkout | 64 core-minutes, in every run but a machine's first |
| Planted bugs are not searched for under a sanitizer | The searches take 6 to 13 core-minutes without one, and other seeds run up to 8 times slower with one. The search passes over every crash, so no report could fail it |
| AddressSanitizer records two frames of each allocation in the simulator | With only its allocator loaded, 34 stories took 21.5 s with whole stacks, 16.2 with none, and 5.6 without it. Two frames were not timed alone |

What did not help:

- **Recording no frames** also turns the search for leaks off, without a word. Two frames keep it.
- **`-O0` or `-Og` for the tests** saves a further third of their sanitized build. But the linker may then take a test's slow copy of an inline function for the product's. It was not tried further.
- **A precompiled `story.h`** saves only the parsing, a quarter of a file's time. **Late parsing of templates** saves clang-tidy nothing. No one header or template stands out in a trace.

Joining changes what GCC inlines, and it then gave a false warning about array bounds. So six such warnings are not errors in joined files.

## The runs

Both began with no cache of any kind, on a quiet machine of 32 cores. Installing packages took another 50 s. A time limit stopped each before its end.

| | First | Second |
|---|--:|--:|
| Stopped at | 23 min | 27 min |
| Still running then | 35 jobs | Two parts of the stories |
| Idle cores, by the minute | 0 to 4 | 0 to 6 |
| Most memory in use | 60 GiB | 55 GiB |

In the second, the fuzzers' build failed three quarters of the way, so their six or so core-minutes of building and their runs are missing.

| Work in the second run | Core-minutes |
|---|--:|
| Builds: release, AddressSanitizer, ThreadSanitizer | 48, 99, 24 |
| The three releases | 64 |
| End-to-end cases: release, AddressSanitizer, ThreadSanitizer | 47, 86, 92 |
| The audit; the referee and the promise check | 85; 12 |
| Unit tests and stories: release, AddressSanitizer, ThreadSanitizer | 20, 84, 8 |
| The simulator's seeds; Spin | 8; 5 |
| What remains: clang-tidy, the fuzzers' build, and processes that nobody waited for | about 140 |

The machine is full throughout, so only less work can shorten a run. With the releases kept it should take 25 minutes, and less when ccache and clang-tidy's cache hit. These are left:

- A dozen stories take about a minute each under AddressSanitizer. Those that were read call `report()` inside `until`, which asks every broker for its JSON report 5,000 times in a simulated second. Asking less often changes their timing.
- Parsing each file alone is over half of clang-tidy's time.
- Every pass runs every case, though some never start a broker.

## Checks that could hardly fail

| Check | Now |
|---|---|
| A skipped stage or test | It fails, unless a sanitizer is its reason. The referee is left out only where the folder around it is absent |
| The fuzzers | Each gets a count of inputs |
| `EXPECTED_TO_FAIL` | Every failure must match a reason. For a check of a bare truth value that adds little |
| A refused replay in the simulator | Only a full disk that has a stream's records excuses it |
| The promise check's `standby` | A recent fault must have struck the holder, its broker or its link, or made it look for its stream |
| Its `status` | A dead broker that was ordered to retire is excused only if status shows it as retired |
| Its passing tenant | Each step waits through any fault, must be answered once all is mended, and is judged after a loss too |

Two were left. The seeds stay fixed, so that a change does not fail for an old, rare bug, and `SEED` tries others. The simulator's reused files stay blank: a segment's nonce now says that its file was erased,
so old bytes in it would be damage. `bad_record_test.cpp` tears records in files that have old contents.

**One rule was wrong.** The second run broke `end_forgotten`, just as etcd returned and an entitlement changed. The rule compared the order in which processes began, and not when they were told. The load pauses a process,
opens its session with another, and wakes the first, which may then be told of an end that came after that opening. A broker reports an end only once it is saved, and then refuses every Open. The record was not kept,
so this cause is inferred from the code. The rule now needs the later process to have begun after the earlier was told, and it has a forgery, which it lacked.

## Disk

One run failed 33 jobs with "No space left on device", on a machine that had 27 GB free. A later run was watched: at its peak it had taken 27.4 GB. The build folders were 13 GB, of which 8.5 were AddressSanitizer's, and the clusters of
the cases that ran side by side had 9.7 GB in the temporary folder. The machine's disk had been filled by old checkouts.
