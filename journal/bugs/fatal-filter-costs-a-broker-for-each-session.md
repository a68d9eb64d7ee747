# A fatal filter costs a broker for each session

**How it showed.** A filter that crashed one broker crashed another when a second session subscribed to it.

**Cause.** Quarantine is for a session, and not for a filter or a tenant.

**Fix.** None yet. It takes another bug, which the test plants. Two designs were weighed, and neither was built. Refusing the blamed text at every broker would cover only a crash while
that very text is compiled, since matching blames a session and not a filter, and one event reaches all twins at once. Putting the whole tenant in quarantine would stop its sound sessions, which
`fatal_session_test.py` requires to go on.

**Test.** `test_a_second_session_with_the_same_filter_costs_no_further_broker` is expected to fail.

**Found by** a review of the documents and the journal.
