# A change of rights told publishers that data was lost

**How it showed.** An operator gave a tenant the right `public-names`, or took it away. Each of its running publishers ended with
`data_lost`, although nothing had been lost.

**Cause.** That right decides whether the cluster knows a publisher by its name or by a pseudonym. The publisher resumed under a name that
its stream did not know, which otherwise happens only after a loss.

**Fix.** If the stream knows that very process under the other name, the publisher is ended with `forbidden`, and told why. As after any
ending, its unanswered events may or may not have been saved. A publisher that was still opening when the right changed has opened both
names. The first fix ended it at its next reconnection, however much later; now it goes on, since it published nothing under the other name.

**Test.** `test_a_publisher_whose_name_changes_with_its_rights_is_told_so` in `tests/end_to_end/tenant_rights_test.py`, and
`NameResolverTest.APublisherThatOpenedBothItsNamesIsEndedOnlyIfItUsedTheOther`.

**Cost.** One more look-up when a publisher resumes.

**What was rejected.** Letting the publisher go on under its former name would keep a right in use after it had been taken away.

**Found by** an independent tester of the operator's tools. A reviewer of the fix found the publisher with two names.
