# One event put another tenant's session into quarantine for ever

**How it showed.** A publisher sent a string of 1 MiB that another tenant's filter took 3.5 s to search. The session was reported
as having hung its broker, and the report was never lifted.

**Cause.** The check could not be interrupted, so it looked like a hang. The withdrawal went once, to the broker that had been the
backup, which by then no longer led the session's group.

**Fix.** Checks of long strings now [run in slices](long-string-in-one-filter-stalls-every-broker.md), so none looks like a hang.
Besides, whichever broker leads the group withdraws a report of a hang once it hears from the same process again
(`CrashGuard::review`).

**Test.** `DispatcherTest.OneFiltersSearchesOfALongStringAreSpreadOverTheTurnsOfAReplay` for the stall, and
`tests/sim/stories/quarantine_test.cpp` for the withdrawal.

**Cost.** Nothing beyond that of the slices.

**Found by** the independent review of `6f17164`.
