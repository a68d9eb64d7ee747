# One tenant's costly filters slowed a replay that others shared

**How it showed.** `test_one_tenants_long_replays...` in `shedding_test.py` failed once on a starved machine. Two tenants' sessions came back
together and were put in one replay group, and the one with a single cheap filter waited for over 90 s.

**Cause.** Tenants that were about as far behind shared a replay, which went at the pace of all their filters together. Only searches of long
strings made a tenant leave.

**Fix.** A shared replay group adds up each tenant's work (`ReplayCosts`). A tenant whose filters take over 10,000 ns for each event, and four
times as long as the cheapest tenant's, is dropped from the group. Until it has caught up, it shares a replay only with tenants that have been
dropped as often. The cheapest always stays, so the replay always makes progress.

**Test.** `ASharedReplay.*` and `ReplaySchedulerTest.ATenantThatWasDropped...`.

**Cost.** A tenant that is dropped has the rest of its range fetched again. A tenant with `--max-filter-work 0` is never dropped.

**Found by** an end-to-end test on a busy machine.
