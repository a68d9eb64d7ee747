# The simulator overlooks last values on a full disk

**How it showed.** One of 5,000 seeds with `--keys`, 4243291, failed with "progress: subscriptions remain". Both brokers stayed full, so changes waited for room, and
the workload removes no subscription of a session that has a change waiting. At the end of the first wait, no checker had found a lost or wrong delivery.

**Cause,** from the brokers' reports at that moment. Each disk had 136,928 bytes of room, and no log kept any entry. Snapshots of sessions took 60,751 bytes, and those of
streams, which hold the last values, 11,829. Together that is more than half of the room, 68,464, so the brokers were full [as documented](../../docs/known-issues.md).
The last wait lends room to such disks, but `filters_fill_a_broker` counts only the sessions, which are below half.

**Fix.** None yet. The likely one is to count last values in `changes_must_await_room`. It is untried, and needs a review, since
[a similar change](simulator-expects-room-that-filters-have-taken.md) was judged less strict.

**Test.** `weir_sim --keys --seed 4243291` still fails.

**What failed.** The first suspect was `f1b935ce`, which ends a full broker's repeated snapshots. More snapshots could not shrink this state. The seed was not run without it.

**Found by** the simulator.

**Cost.** None, since nothing is fixed.

**Since then.** In a later build the seed stopped at "a new client was not served", with 60,548 bytes of sessions and 11,472 of streams on the full broker. That is the same
[open bug](broker-is-full-with-half-of-its-disk-free.md), and the simulator is right to report it, so its check stays as it is. `tests/known_issues/seeds-that-stall` runs the seed.
