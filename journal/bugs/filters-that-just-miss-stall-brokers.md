# Filters that just missed stalled brokers

**How it showed.** A million filters `lot > 100` on a feed whose lot was 100 made each turn longer than the last, and the tenant
was never unloaded.

**Cause.** Only matches and checks counted as work. The walk through the index counted as nothing.

**Fix.** `WalkMeter` counts the trees, nodes and ties of the walk, and samples whose filters they hold. A group of events whose
walk is too long is tried again with fewer. Measured time that no estimate covers also ends the turn, though no tenant is shed for
it. When retired filters take most of the walk, they leave the index before the rest of their clearing. A tenant is no longer
charged twice for the events that it left to a replay.

**Test.** `DispatcherTest.FiltersThatJustMiss...`, `DispatcherTest.TimeThatNoEstimateCoversStillEndsTheTurn` and
`AfterASmallBurst.TheEventsThatWereLeftAreNotPaidForTwice`.

**Cost.** Matching reads the clock twice for each group of events, and a few more nodes for its samples.

**What failed.** Unloading the tenant was not enough. Its filters were still walked while they were slowly cleared, and others
waited over 4 s.
A replay also matched one event of every batch whatever its budget, which with many short batches made turns of seconds. That is
now bounded too, and a long beat is the last of its turn.
Retired filters did not leave the index first if the machine was much slower than estimated, because the estimate of their walk was
compared with measured time. It is now compared with the other estimates (`DispatcherTest.RetiredFiltersLeaveTheIndexFirstAlso...`).

**This is only partly fixed.** The tenant is now unloaded within a second. But `ChangePipeline::on_stopping` retires all of a
session's filters in one turn, which for a million takes 0.3 s of processor time. On a machine with three times as much work as
processors the broker is then taken for dead, and others wait 1 to 4 s.
`ChangePipelineTest.AStoppingSessionsFiltersAreNotYetRetiredOverSeveralTurns` shows that, and is expected to fail.
