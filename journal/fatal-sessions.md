# Sessions that bring brokers down

**Status: stands.** A broker that crashes while working for one session tells its peers which session that was, so that the next
broker quarantines it.

## The problem

When a broker dies, its sessions go to another, which loads their filters. If one of those filters was the cause, the next broker dies too,
and so on round the site. The `filter-memory` attack killed 8 of 9 brokers that way.

The [first quarantine](filter-costs.md#quarantine) had only the log to go by, and a log cannot say why a broker died. It needed two deaths in
a row in the middle of loading a heavy session, so three brokers were lost in all. It did nothing about a small filter that brings out a bug.

The aim is that only the first broker dies, and that no session is kept out because of a crash or a kill that was not its doing.

## The options

These were weighed by argument, and only the last two were built.

| Option | Why or why not |
|---|---|
| Keep out every heavy session of a broker that has died | An ordinary crash would then punish the innocent, and a small filter would still get through |
| Record in the log which filter is about to be run | A replicated write for each check of each event |
| Leave a note on the broker's own disk | It is read only when that broker is back, long after the session has moved on |
| Try each inherited session in a child process first | Every failover would load its filters twice. A filter that fails only on some event would pass |
| **Do not die of memory** | The next broker can watch its memory as it loads, and need not know why the last one died |
| **Have the dying broker name the session** | Only it knows, and after a crash or a hang it can still speak. After a kill it cannot |

## Memory

A broker already shed its heaviest firm near `memory_limit`. Three things let a session get past that.

- The setting could be more than the process may really have. It is now lowered to two thirds of that.
- Memory was read once in each heartbeat, and a broker can load a great deal in that time. It is now also read as filters are loaded.
- A session that was half loaded counted for half, so a lighter firm could be shed in its place. It now counts in full from the start.

## Crashes and hangs

The broker's thread marks each step in which it compiles, indexes or runs one filter (`base/step_marker.h`). That takes three plain stores.
`server/crash_reporter.h` reads the mark in two signal handlers.

- **A crash.** The handler copies the session's name into a fixed buffer and wakes another thread, which sends it to the backup of the session's
  group on a new connection. The handler waits for that, for 5 s at most, and the process then dies of the same signal. The handler neither
  allocates nor locks. The sending thread does both, since TLS needs them, so if the crash has left the heap unusable there is no report.
- **A hang.** A timer on the thread's processor time ticks every 10 ms, and notices if the mark has not moved. It is processor time so that a
  broker that is paused or starved blames nobody. On a starved machine the failover can then come before the verdict, so the broker first reports
  a stall, which only makes that session wait.

The backup writes the report into the group's log as soon as it leads the group, so every later broker knows of it. A signal from another
process is not reported. Nor is running out of memory, since the filter that asks for the last byte need not be the one that took the rest.

This quarantine has no end by default, since each new try would cost a broker. The session loses nothing while it waits.

## How it is tested

`tests/end_to_end/fatal_session_test.py` preloads a library into real brokers, which aborts, follows a bad pointer or loops when it meets a certain pattern.
Each test fails as soon as a second broker dies, and checks that other sessions, of the same firm and of another, get their events. One test
sends `SIGABRT` from outside while a filter is being compiled, and one lets a slow filter finish. The memory test kills any broker that
outgrows a limit, as the kernel would. The simulator has no signals, so it does not cover the reports.

## What it costs

`bench/load/run nine --seconds 20` on an otherwise idle machine of 32 cores, without TLS, four runs of each in turn. The runs also include
[the other changes](filter-costs.md#three-more-ways-to-hold-up-another-firm) that were made with this one, except that replays still ran all filters.

| | Brokers' cores | Delivery p99, ms | Change p99, ms |
|---|---|---|---|
| Before, `0ac4f2a` | 6.50, 6.61, 6.35, 6.46 | 16.1, 16.1, 15.6, 16.1 | 139, 139, 139, 143 |
| After | 6.69, 6.43, 6.60, 6.54 | 17.4, 15.9, 16.9, 16.4 | 147, 135, 143, 143 |

The median of the cores is 1.4% higher, and within the old range. The median p99 is about 0.6 ms higher, and the ranges overlap. Four runs cannot tell
differences of that size from none.

## What is left

- If memory runs out below every limit that brokers can see, a kill looks like any other, and a heavy session can still cost three brokers.
- The mark says where a broker failed, and not why. If something else has damaged the index, the session that was being indexed is blamed.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

| If the broker | Then |
|---|---|
| Is killed for memory | The next one reads its memory as it loads filters, and [unloads the heaviest tenant](../docs/security.md#when-a-broker-is-overloaded) before it runs out |
| Crashes while it compiles, indexes or runs one filter, even of a session that is away | Before it dies, it names that filter's session to the broker that will take it over, which puts it in quarantine |
| Hangs in one filter | The same, once that filter has taken `heartbeat_timeout` of processor time, and at least 500 ms. Until then the session alone waits. If the filter finishes after all, the quarantine is lifted |
| Is killed while it loads a session of more than `heavy_session_bytes` (64MiB), and so is the next | The third puts that session in quarantine. This is for memory that runs out below any limit that a broker can see |

A session in quarantine is refused with `quota_exceeded` and the reason. It keeps its filters and its offsets, and can be deleted
at any time. The broker logs `session_quarantined`, and `weir status` names the session and exits 1. After a crash or a hang it
stays out for `crash_quarantine`, which by default has no end, since another try would cost another broker. That is a bug in Weir:
once it is fixed, restart the brokers with `crash_quarantine = "0s"` to let the session back in. In the last case in the table,
the session may try again after `quarantine` (1min). If one more broker is then killed while it loads the session, it is kept out again.

No session is named in a crash report for a signal from another process, or for a crash outside its own filters. For the last case
in the table, a broker counts as killed only if its port refuses calls or a new process answers them. One that hands the session over,
is paused or cut off, or is stopped with `SIGTERM` does not count. While that is still undecided for two of them, the session waits, for up to
ten times `heartbeat_timeout` after a failover.
