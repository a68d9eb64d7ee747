# A name that was bound to a group outside the cluster could be neither opened nor deleted

**How it showed.** A cluster grew by a broker, and a session was made there. The other brokers went back to backups from before that, etcd was emptied, and the new broker stayed away.
`weir etcd` [put the session's name back](losing-the-first-of-two-sites-is-silent.md). Opening it and deleting it then got no answer, and `weir status` exited 0.

**Cause.** A broker that did not know a binding's log assumed that its own membership was behind, and told the client to try again, for ever.

**Fix.** The broker reads the membership from etcd after the binding. A group is in the membership before any name is bound to it, so if it is still missing, the session is lost. An Open
is told `data_lost`, and a deletion removes the binding if nobody has written it since.

**Test.** `NameResolverTest.ASessionWhoseGroupIsNotInTheClusterIsLostUntilItIsDeleted`, and `.ASessionOfABrokerThatThisOneHasYetToHearOfIsNeitherLostNorDeleted`.

**Cost.** A broker that has yet to hear of a new member reads the membership for each Open of that member's sessions.

**What is left.** No log records this loss. If another broker joins and is given that group's number before the name is opened, the session starts afresh, as it did before names were put back.

**Since then.** A binding that is older than its group's broker is told `data_lost` too: see [names and listing](../names-and-listing.md).

**Found by** an independent tester of that fix.
