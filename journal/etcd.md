# Talking to etcd

**Status: stands.** Brokers use etcd's JSON gateway, batch their operations, and resend a request only on evidence that it
was lost. [tenants.md](tenants.md#etcd) later gave clients' names a queue of their own, and [links.md](links.md#long-paths)
made the liveness checks allow for long round trips.

**Problem.** A failover is one compare-and-swap, needed just when something has died, and that may be the etcd member in
use. Yet the same client carries 30,000 first claims of names within seconds. The first asks for eager retries, and the
second punishes them.

**Transport.** The JSON gateway, over Beast, on one thread. gRPC would be a large dependency to link statically for
three kinds of call. Concurrent operations travel as one transaction of nested transactions, one for each key.

## First design: hedge on a timer (lost)

A transaction unanswered for 120 to 500 ms, going by recent latency, was sent to the next member as well, and so on
round, and was given up after 1.5 s. A linearizable read every second showed whether the member that held the watches
was alive. The code is `experiments/etcd_timer_hedging.patch`. It passed every test of freezing and killing members.

Then 300 broker processes, with a stand-in for the protocol, each claimed 100 names at start. After 35 s and 15 minutes
of CPU no broker had finished. Once etcd's queue was longer than the timers, everything fed it: each transaction went in
several times, callers retried what had been given up but was still queued, and the liveness reads waited in the same
queue, failed, and restarted every watch.

*Wrong guess:* that stretching the delay with recent latency was protection enough. The estimate only learns from
answers, and in a collapse there are none.

## Second design: send again only on evidence (kept)

- A transaction that is 100 ms late is not repeated. A cheap linearizable read goes to every member instead. It waits for
  all writes accepted before it, so when etcd is merely busy it comes back no sooner than the transaction does. If it
  comes back alone, the transaction was lost, and is sent to the member that answered.
- A batch starts at 8 operations (now 32: see the end), grows to 120 while answers take under 250 ms, and halves when one takes a second. Two
  are in flight at most. Patience is 5 s, about etcd's own.
- Liveness is asked of `/v3/maintenance/status`, which does not queue behind writes and tells whether the member has a
  leader. Watches move only once a working member has been found.
- Every start of a watch first reads what changed since the last revision seen, so compaction is no special case.

The same 300 processes were then all ready 4.3 s after `weir up` began, on 41 s of CPU. Both were single runs by hand.

`build/bench/etcd/etcd_bench` measures the rest (`bench/results/etcd.txt`; one run, on a busy 32-core machine):

| | |
|---|---|
| One swap | 3 to 5 ms |
| The first swap after its member is frozen, for each member in turn | 108, 436 and 676 ms |
| The swap after that | 2 to 3 ms |
| 30,000 names from 9, 80 and 800 clients | 0.7, 1.1 and 11.7 s |

The two slow swaps fit an election, which takes 400 to 800 ms here; which member led was not recorded. With 800 clients
there is little to batch, and every late transaction adds three reads. It finishes, but it is the place to look if a
cluster of that size is slow to fill.

**What a caller must know.** A swap that was sent twice may report "not swapped" along with the very value that it wrote.
Keys written in one transaction share a revision. A lost copy can arrive late, which is harmless unless it expects the
key to be absent and the key has been deleted again by then.

## Why 800 clients were slow

The guess above was the extra reads, and it was wrong: letting a crowd of first claims wait 2 s before any was sent
(`experiments/etcd_patient_claims.patch`) gave 6.4, 8.0 and 8.3 s, against 6.7 s without. etcd's own count showed about
12,000 transactions for the 30,000 names. Slow answers had halved the batches down to two, which made answers slower
still. With batches never limited to fewer than 32 it takes 3.6 s, or 2.9 s with the patch as well, which did not seem
worth its weight. All are single runs on a busy machine.

Names were also blamed for the first 3 s of loading 2M subscriptions on 80 brokers, in which little is acknowledged. But
30,000 new sessions with one subscription each are loaded in 1.2 s. In those seconds the brokers use over 20 cores on
building and indexing the first summaries, a fifth of it in the kernel clearing new pages. The whole load took 7.3 s.
