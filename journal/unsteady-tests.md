# Tests that failed now and then

**Status: record.**

## The problem

One commit passed all 2,092 jobs of CI twice, and failed two of them in a third run. With so many jobs, a case that fails once in fifty runs is enough to make CI useless. Running a case again proves
nothing, and whole runs are too dear to find such cases by chance.

## The method

The end-to-end cases ran while another program held up their processes, as a host does when it takes a processor away. About every 75 ms it chose one of a case's processes or threads, the test's own
included, and stopped it for a random time. It used `ptrace`, which does not disturb a case's own `SIGSTOP` and `SIGCONT`.

| Longest stop | Cases run | Failed |
|---|--:|--:|
| 300 ms | 536, once each | 0 |
| 900 ms, which is enough for a failover | 605, once each | 6 |
| 200 to 300 ms | `FoldersThatMissedARestore`, 64 times | 3 |

## What was found

None was a fault of the product.

| Case | Cause | Mend |
|---|---|---|
| The tutorial, which failed in CI | The test sent `SIGTERM` to a shell and its `weir sub`. The shell passed it on, and a second signal ends `weir sub` before it has closed its session, so the next run printed an event again. A small probe got two signals in nine trials of ten, but the subscriber has usually closed by then | One `SIGINT`, as from Ctrl-C. The exit status is now checked too |
| `FoldersThatMissedARestore`, which failed in CI | It expected three folders to be refused. One of them had been killed before it heard of the stream's later start, as printing what each broker knew showed. Such a folder has missed nothing. CI's own output was not kept, so that it failed in the same way is an inference | The brokers read the placement and flush before they are killed |
| The console's held-up subscribe | Three brokers of a site were killed in turn, and a stream left the site meanwhile | They are all paused first, as in the other such cases |
| A nameless session's quota | One broker showed no session in use, and a new one was refused all the same. It failed 8 of 30 times, and a session group had just moved in the log that was read | It waits until the session is gone, and every broker knows. Then none of 20 failed |
| Giving up a site | The site had two streams. The session accepted the gap in the first before its edge had heard of the second, and was rightly told again | It waits until the edges have heard of both |
| Two cases of `client_commands_test.py` | The test plays the broker, and was itself stopped for over the 500 ms after which a client reports that it is not connected | None |
| `etcd_far_apart_test.py` | The method's own fault: the watchdog restarts etcd by `ptrace`, and a process can have only one tracer | None |

By reading, one more race was closed. A killed process looks dead while its other threads still hold its ports, and only one script allowed for that. Now the common `is_running` does.

CI also repeats the end of each failed job's output last, since a service may show only that part.

**A wrong guess** was that the stale folder's broker had slipped past the comparison of histories, which would have been a loss. Reading the code found no such path, and the printed values settled it.
