# A fatal filter cost a broker for each session

**How it showed.** A filter that crashed one broker crashed another when a second session subscribed to it. A tenant with a hundred such sessions could crash brokers a hundred times.

**Cause.** Quarantine was for a session, and not for a filter or a tenant.

**Fix.** Each broker counts a tenant's sessions that are in quarantine for a crash or a hang, and the usage tree adds the counts up. At two, no broker serves or indexes any of the tenant's sessions.

Two other designs were weighed. Refusing the blamed text would cover only a crash while that very text is compiled, since matching blames a session and not a filter.
Stopping the tenant at its first fatal session would stop its sound ones for a single accident.

**Test.** `test_after_two_fatal_sessions_no_more_of_their_tenants_are_served_until_one_is_deleted`, and `RetentionTest.ASessionIsNotBlamedWhileItsTenantIsInQuarantine`.

**Cost.** A tenant with two fatal sessions gets no deliveries until one is deleted. Its time limits [stand still meanwhile](sound-sessions-expire-in-their-tenants-quarantine.md).

**Wrong guess.** A plain count seemed enough. But two brokers count a group's sessions while it moves, so one fatal session would have disconnected the others each time. `FatalSessions` tells them apart,
and `AnAccount.IsNotInQuarantineForOneFatalSession...` fails with a plain count.

**What is left.** The second session still costs a broker, so `test_a_second_session_with_the_same_filter_costs_no_further_broker` is expected to fail. One event can reach twins at several brokers at once.
A cluster without security has no tenants to stop.

**Why no rule can stop them all.** The crash comes from a bug that nobody knows yet, so only running a filter shows whether it is fatal. Refusing the blamed text would pass that test, and a filter with one more space would
crash the next broker. A broker can therefore only run the next filter, or refuse all that may be like it, which is the tenant's quarantine. Twins that run at the same moment crash before any report exists.
Only matching in a separate process for each tenant would contain them. That is another architecture, and was not tried.

**Found by** a review of the documents and the journal.
