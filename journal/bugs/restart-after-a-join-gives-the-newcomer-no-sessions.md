# A restart after a join gave the newcomer no sessions

**How it showed.** A broker was added to a host, whose node was restarted. The host's first broker never gave it a group.

**Cause.** Who had joined was kept only in memory.

**Fix.** A broker that takes sessions and has none counts as new.

**Test.** `test_a_broker_that_restarts_as_another_joins_gives_it_sessions`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
