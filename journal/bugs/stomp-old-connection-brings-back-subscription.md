# An old STOMP connection brought back a deleted subscription

**How it showed.** A client gave up a connection, connected again, and deleted its durable subscription. A late SUBSCRIBE on the
old connection created it again, and the brokers kept events for it.

**Cause.** The highest rank that had used a session was kept in the session's record, and was deleted with it.

**Fix.** A deletion with a rank is first listed in etcd, and an Open with a rank reads that list before it creates a session. Each
tenant has 64 lists of 32 entries, so etcd does not grow with the number of deletions.

**Test.** `NameResolverTest.ALowerRankCannotCreateWhatAHigherOneHasDeleted`, and
`test_a_connection_that_was_given_up_cannot_bring_back_what_its_successor_deleted` in `tests/end_to_end/stomp_test.py`.

**Cost.** Deleting a durable subscription needs etcd, for one write and a few reads. A SUBSCRIBE that has to look its session up
makes one more read. There are new keys under `deleted-ranks/`.

**What failed.** A mark for every deleted name would need a sweep of etcd, so the lists are bounded, and a deletion is forgotten
after about 2,000 more or a rebuild of etcd. A rank from before a forgotten deletion
[now creates no session](../success-is-never-inferred.md) (`ForgottenDeletion.*`). The list was at first read only just before the name is bound, so a whole deletion that falls
between those two steps was missed. It is now read in both steps.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
