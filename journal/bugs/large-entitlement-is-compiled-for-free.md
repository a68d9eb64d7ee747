# A large entitlement was compiled for free

**How it showed.** A tenant whose entitlement listed 20,000 symbols changed small filters that lay outside it. Each took over a
millisecond, hundreds were taken in a turn, and brokers were taken for dead.

**Cause.** A change was charged by the size of its result, which was empty, and not by the work of getting there.

**Fix.** The core measures its thread's processor time through a new port, `WorkClock`. Compiling, indexing and clearing a filter
count as the estimate or the measurement, whichever is more, toward both the turn and the tenant's share. The summary applies its
queue of other filters' changes before the measurement begins. Compiling an advertisement is charged in the same way. The
simulator has no such clock, so seeds replay exactly, and builds with sanitizers scale it down.

**Test.** `ChangePipelineTest.ChangesThatTakeLongerThanEstimated...`, `ThreadWorkClock.RunsOnlyWhileItsThreadDoes`,
`MergedSummary.AnAdditionThatWasPreparedFor...` and `AHeavyTenant.MustWaitOnceItsAdvertisementsHaveTakenItsShareOfTime`.

**Cost.** The steady clock is read about five times for each change, and the kernel is asked for processor time up to twice a
millisecond. On a slow machine a tenant that shares its broker loads fewer filters a second.

**Found by** the independent review of `6f17164`.
