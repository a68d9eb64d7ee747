# Unsteady tests that were faults of the product

**Status: record.**

## The problem

After [the first search](unsteady-tests.md), a commit that had passed CI failed it again, in one job of 2,170. That search had stopped processes at random, and had found only faults of tests.
This one repeated cases on crowded cores, read every case for races, and traced each failure in the brokers' own logs. It found four faults of the product.

## A node that could not start again at once

The case that failed in CI restarts each machine in turn, and gave up waiting for health. It failed 5 of 150 times when thirty ran at once. Each log had the same line: the new `weir node` was refused
with `address_in_use` at etcd's peer port.

The member's watchdog had just restarted it for a new authority, so its launcher was running a trial. The launcher was stopped, `weir node` exited, and the trial, which dies with its parent, still had the port.
`weir node` and `weir up` now adopt what their members leave behind, and wait for it. Waiting for the port at the start was the other choice. But it would have made a real conflict slow to report, and a trial also holds
the files that `weir restore` looks at. The case then passed 30 of 30, which alone proves little. `Leftovers` in `operation_test.py` fails without the fix.

## Watches that etcd never read

One case failed in a whole run of CI: a newcomer joined a cluster of two while one broker was down, and the other never heard of it. The logs showed nothing. A shorter copy of the case failed 2 of about 490 times,
with the survivor waiting for the missing witness. In all three failures the broker had been stopped about ten seconds after the survivor first reached etcd, which is `Watch::kConfirmationTimeout`.

All watches share one request. etcd's gateway reads 512 bytes, starts the first watch, and answers. Go's HTTP server then discards the rest of the body, unless the gateway has been quicker or the connection is to be closed.

| Watches in the request | `Connection: close` | Requests | With a watch missing |
|--:|---|--:|--:|
| 3, which fit in 512 bytes | No | 1,500 | 0 |
| 4 to 8 | No | 12,000 | 164 |
| 6 to 40 | Yes | 9,000 | 0 |

So about one broker in a hundred missed some changes for ten seconds. It then started its watch again and counted an interruption, whose check needs both witnesses of two. The request now has that header.

**A wrong first plan** was only to stop counting that time-out as an interruption. It would have hidden the lost watches. **A wrong guess** was that the newcomer had not enrolled, since it logged no `peer_up`. That is logged only for a peer that was down.

## The other findings

The cases ran with their processes stopped or their system calls delayed at random, and about four times each on crowded cores. A load is the length of the run queue on 32 cores.

| Case | Cause | Mend | Evidence |
|---|---|---|---|
| All of `backup_command`, and the cases of `weir restore --from` | **The product.** Both commands called `syncfs()`, which waits for all that any program has written to the filesystem | They flush each file and folder of their copy, rename it, and flush its parent | Beside builds, a backup of 2 MB took over 90 s in three runs, with no failover in the log that was read. `strace` shows the new order. It was not timed again under the same pressure |
| `etcd_fork`, and any case in which a member rejoins | **The product.** While etcd replays the log of a member that has rejoined, it lists that member's old ID. The watchdog looked just then, took it for a member of an earlier etcd, and restarted it | The watchdog takes the ID from the log's header | In the failed run the replay ended 1.0 s after the start, which is the watchdog's first look. With etcd slowed, 2 of 21 starts were restarted before and 0 of 21 after. With a played member, 3 of 3 and 0 of 3 |
| `backups`, an absent session's old filter | Fifteen recoveries of over 5 s each ran in turn inside one wait of 90 s | Eight run at once | It failed twice on a busy machine, though every order succeeded. The wait now takes about 17 s. 30 of 30 |
| `console`, a mistyped session | Twenty rounds ran in one script, to which ChromeDriver gives 30 s | A script for each round | It failed twice on crowded cores |
| `client_commands`, all that expect `connected` | After 500 ms without a Welcome the client rightly says `no answer yet` first | That one line may come first | With the test paused for 0.8 s, both cases tried failed before and pass now. 30 of 30 each |
| `administration`, and the console's `/api/explain` | `session show` and `explain` rightly say `unavailable` while a group is handed over, or if a broker takes over the console's 700 ms | The first other answer is judged | One failure each after a broker was paused for 1 s |
| `etcd_harness.py` | `leader()` and `ids()` asked once, so an election raised an error, and `ids()` could be out of date | They wait for an answer, and `ids()` makes a linearizable read first | By reading only. 30 of 30 in three cases |
| `etcd_fork`, beside a member that waits | It took an open peer port for the launcher's notice, but a launcher opens and closes that port once to see that it is free | It waits for the notice | By reading only. 30 of 30 each |
| `hostile_client`, two cases that hung for 600 s | A flush of over a second makes `a1` hand its logs to `a2`. The raw client follows no redirect, and heartbeats kept its socket from timing out | Its brokers keep their roles (`slow_disk`, `heartbeat_timeout`). A wait for a frame ends, and says what came | The hangs kept no logs. With `a1`'s writes delayed by 500 to 600 ms, both hung at the same lines, after a redirect: 6 of 8 runs failed, and none of 17 with the mend |
| Every case that loses a site through `gap_harness` | After a pause of `a2`, the stream has a copy in another site for some seconds. That outlived site a, and the session got the event | It waits until each log has both copies in one site | Found by reading. With `a2` paused for 1.5 s, the one run failed, and three with the mend passed |
| The tutorial and the README | A broker that is held up for 700 ms loses its stream. IDs then jump, and clients print two more lines | These two clusters have patient brokers. The two lines about a greeting that takes over 500 ms are allowed | Two failures with system calls delayed at random. **The first mend was wrong:** it excused the lines, and then an ID jumped |
| The demo and the benchmark | Their loads drew a new seed in every run | Fixed seeds | Found by reading. No seed was seen to fail |
| Three Java cases | They took the first status for the opening, but it may say "no answer yet" | They pass over that | Found by reading |
| The benchmark, and once the recovery in `gap_harness` | Starvation, at a load of 500 to 780 | More cores in `costs.txt` | The benchmark's nine brokers had 0.12 cores in all, and logged 300 long turns in 10 s. The recovery, with delayed system calls too, was still making progress, and its last log was taken over as the wait ended |
| `web_pages`, an etcd that had no certificates | A read from etcd met an election, and got 503 `leader changed` | `ask_etcd` asks again while the answer is 503 | Once in 273 runs of various cases with stops of up to 900 ms. The stop of the leader is in the record. 19 of 19 after, without stops |
| `status`, without a majority | The second look at status met a broker that was stopped for 896 ms, and named it as down instead | One look must name all three problems, and none may say healthy | Once in the same 273. 20 of 20 after, without stops |
| `sites`, two sites | It took one look for a sentence that status prints only while all is well | It waits for the sentence | Once in the same 273, on a saturated disk. 20 of 20 after, without stops |
| Three cases of `tenants` | A broker that is held up for 700 ms at founding loses its logs for 3 s, while status says healthy. The raw client follows no redirect, and the logs' return counted as writes to etcd | `await_logs_at_home`. Writes of placements are subtracted from etcd's revision | 3 of 206 runs of various cases with one broker stopped at founding, all of them here. 30 of 30 after, with a1 or a2 stopped |
| Two cases of `sites` that give up a site | The same would leave a copy outside the site | `await_logs_at_home` | By reading. 20 of 20 after, with a1 or a2 stopped |
| `upgrade`, a broker joins | The rejoined etcd member opened its port, and its watchdog restarted it for nothing, as above | It waits until the member gives the data | Once in 84 runs with stops of up to 120 ms. 20 of 20 after, without stops |
| `rolling_upgrade` | The next broker started once the port had closed, and waits only 3 s for the folder's lock | It waits for the process to end | By reading. 19 of 19 after |
| `retention` (2), `shedding`, `settings`, `tenants` (one each) | The real disk was saturated by cold builds and `syncfs` (load over 700). Brokers logged `disk_became_slow`, and then nothing was flushed for 90 s, or etcd timed out | None | Kernel stacks of the disk threads: on this ext4 each `fallocate` writes back the whole device's dirty metadata. A bare `sync -f` took 173 s then. That the 90 s were spent there is an inference. None recurred on tmpfs |
| `upgrade`, `FolderOfWeirUp.test_with_security` | Each `weir status` of 0.1.0 took 7 to 17 s, under stops and a load over 700 | None | 2 of 2 then, by the record of the stopped processes. |

These were left as they are:

| Case | What it takes |
|---|---|
| `client_commands`, a status with an unfinished check | The test itself must stand still for over 1 s, after which the client closes an idle link |
| The console's cases that click to explain | The page asks once, so a broker must stall for 700 ms at that moment. One failed so under ThreadSanitizer at a load of 700 on 32 cores; the page's text was not kept, so that cause is an inference |
| `fatal_session`, a hang while matching | A failover parted the fatal session from its neighbour, and two more brokers hung without a report. That fits relays running its pattern, which they no longer do by default |
| Any case, on starved cores | At a load of 700, `weir up` took over 90 s in three runs, and two more cases gave up waiting |

At a load of 800, eight more cases of the console failed, which had run for 158 to 419 s instead of 22. Starvation fits all but the one that plots traffic, whose brokers were calm, and that is unexplained.

A broker that takes two seconds to stop exits at once by design, and ThreadSanitizer may then report a leaked thread. That showed twice on crowded cores, so the end-to-end cases turn that one report off. The unit tests keep it.

In one whole run of CI, the logs of 540 clusters showed one broker that was taken for dead without a planned fault, and no slow disk. So stalls of 700 ms are rare there, and races of milliseconds matter more.
