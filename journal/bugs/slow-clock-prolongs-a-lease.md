# A deposed edge whose clock runs far too slowly goes on delivering

**How it showed.** By reading [the fix](deposed-edge-goes-on-delivering.md) that gave edges a lease, and then in a story. An edge is cut off with one subscriber, while its
clock runs at about a third of the true rate. Another process takes the session over, and the old one is still sent an event that is published after that. Nothing is
lost, but the new process could then get an earlier event of that publisher under a new filter.

**Cause.** The lease is measured on the clock of the edge that holds it. A machine that is suspended has a clock that stands still.

**Fix.** None yet.

**Test.** `EdgeWithASlowClock.StillDeliversAfterItIsDeposed`, which is expected to fail.

**Cost.** None.

**What failed.** No lease can do without a clock. An edge that is cut off hears the same whether or not it has been deposed, so it must either trust its clock or
ask its backup after each event has arrived. Asking would be correct. It would add a round trip, and the backup's longest turn, to every delivery.

**The attempt.** [A patch](../../experiments/lease-without-a-clock.patch) does that. The lease covers only what arrived before the last confirmed question, and the edge asks as soon as a batch waits.

- *What passes.* The story above, as an ordinary test, all the other stories, and 999 of the seeds 1 to 1,000. Seed 81000107 used to fail with it, because of [an older bug](dead-broker-displaces-a-slow-witness.md) that is now fixed.
- *What fails.* Seed 886, which CI runs. Logs [keep moving far from etcd](moves-are-slow-far-from-etcd.md) for longer than the simulator waits. That happens with the present lease too, but from that
  seed's state the patch makes it twice as likely (66 runs of 200 against 32). Why it does has not been traced.
- *What it costs.* Every delivery and change of filter waits for one or two round trips to the edge's backups, and each batch is copied once more. A backup that pauses holds up its edge's subscribers at once. In two pairs of runs of
  an earlier revision, at a tenth of the load on an overloaded machine, the p50 went from 12-13 ms to 15-17 ms and the p99 from 27-28 ms to 37-45 ms. No format changes.
- *What remains before it can go in.* Seed 886 must pass, by a fix of its cause. The patch needs a review, and a run of the whole CI, since only the simulator has been run on this revision. Its cost should be measured at
  full load on a quiet machine. It updates the other documents, but not this entry.

**Found by** a developer who was reading the code.
