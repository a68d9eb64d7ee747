# A fatal filter costs a broker for each session

**How it showed.** A filter that crashed one broker crashed another when a second session subscribed to it.

**Cause.** Quarantine is for a session, and not for a filter or a tenant.

**Fix.** None yet. It takes another bug, which the test plants.

**Test.** `test_a_second_session_with_the_same_filter_costs_no_further_broker` is expected to fail.

**Found by** a review of the documents and the journal.
