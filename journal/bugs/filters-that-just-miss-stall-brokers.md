# Filters that just missed stalled brokers

**How it showed.** A million filters `lot > 100` on a feed whose lot was 100 made each turn longer than the last, and the tenant
was never unloaded.

**Cause.** Only matches and checks counted as work. The walk through the index counted as nothing.

**Fix.** `WalkMeter` counts the trees, nodes and ties of the walk, and samples whose filters they hold. A group of events whose
walk is too long is tried again with fewer. Measured time that no estimate covers also ends the turn, and a tenant
whose walk is long even by the estimate pays for the measured time, up to six times the estimate. When retired filters take most of the
walk, or their tenant was shed for its matching, they leave the index before the rest of their clearing, and without any repacking. A tenant is no longer
charged twice for the events that it left to a replay.

**Test.** `DispatcherTest.FiltersThatJustMiss...`, `DispatcherTest.TimeThatNoEstimateCoversStillEndsTheTurn`,
`DispatcherTest.ATenantPaysForTheTimeThatALongWalkReallyTakes`, `ALargeSession.LeavesTheIndexBeforeItIsRetired...`,
`Index.AgreesWithALinearScanWhenRemovalsLeaveTreesSparse` and `AfterASmallBurst.TheEventsThatWereLeftAreNotPaidForTwice`.

**Cost.** Matching reads the clock twice for each group of events, and a few more nodes for its samples. On a slow machine a
tenant with a long walk is shed sooner. Other tenants' filters may be left in sparse leaves until their next change.

**What failed.** Unloading the tenant was not enough. Its filters were still walked while they were slowly cleared, and others
waited over 4 s.
A replay also matched one event of every batch whatever its budget, which with many short batches made turns of seconds. That is
now bounded too, and a long beat is the last of its turn.
Retired filters did not leave the index first if the machine was much slower than estimated, because the estimate of their walk was
compared with measured time. It is now compared with the other estimates (`DispatcherTest.RetiredFiltersLeaveTheIndexFirstAlso...`).
Retiring all of the session's filters in one turn still had the broker taken for dead ([that is now done in slices](modify-at-quota.md)).
Slices alone left others waiting 4.7 s, because taking a million rows out of the index took three seconds, much of it in repacking
trees that were about to be empty. Without the repacking they still waited 3.5 s: the tenant came back, and its walk took over three times
its estimate, so it had most of the broker's time while it seemed to keep within its share.

On a machine with over three runnable processes for each core, the reproduction still failed once: one turn took 840 ms, the broker was taken for dead, and others waited 2.3 s
where it allows 2 s. At half that load they waited 0.6 s.

**Found by** the independent review of `6f17164`.
