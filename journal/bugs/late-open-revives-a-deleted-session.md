# A late Open brought back a deleted session

**How it showed.** A machine sent its first Open for a session and died. Another process deleted the session, and the Open then arrived and created it
again, empty. In the same way, a dead STOMP connection's SUBSCRIBE created a subscription that a later connection had deleted just after the broker had read
the list of deletions.

**Cause.** A name that does not exist always has the same claim, so an Open that creates one was conditional on nothing.

**Fix.** The first Open only binds the name, and is given an invitation. The session is created by a second Open that quotes it. While the name is bound,
every other request for it comes to the same broker, and withdraws the invitation. So do a new epoch and a rebuild of etcd. The list of ranked deletions is read
again in the second step, when the binding is in place: a deletion is either in the list by then, or finds the binding.

**Test.** `LateOpen.OfADeadMachine...`, with either Open stranded, and `NameResolverTest.ADeletionJustAfter...`.

**Cost.** Creating a session takes one more round trip to the broker, and for a durable STOMP subscription one more read of etcd. A binding that nobody uses
stays for 10 s, or for good if its broker dies meanwhile. Such a binding holds no session. No format changes.

**What failed.** At first an invitation could outlast its binding. A second request wrote the binding again before the first had its answer from etcd, and then
went away, so that the binding was deleted. The first still created its session, which a later process at another broker would not have found: that one would
have got a new, empty session. Now every answered write of a binding withdraws the invitation, and a write whose answer comes after that of a later one is not
used (`NameResolverTest.AnInvitationDoesNotOutlastALaterWrite...`, `NameResolverTest.ABindingThatWasWrittenAgain...`).

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
