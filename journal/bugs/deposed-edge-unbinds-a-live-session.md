# A deposed edge deleted the binding of a live session

**How it showed.** A broker was cut off for a second while a session was being made. Afterwards the name had two sessions, in two groups,
and a process got one or the other. Acknowledged subscriptions and the events owed to them were missing, and nobody was told.

**Cause.** The broker had been deposed, and its successor had made the session. It did not know the name, so it wrote the binding again and
invited the client. When that invitation expired, or was accepted while the log could take no session, it deleted the binding on the word of its own table. The next process then bound the name
afresh. Invitations were themselves [a fix](late-open-revives-a-deleted-session.md), which so caused this bug.

**Fix.** An unused invitation's binding is deleted as any other that may be in use: only once the group's log has saved an entry and still
lacks the name. A deposed primary can save nothing.

**Test.** `NameResolverTest.ABindingOutlastsItsInvitationUnlessTheLogShowsThatItIsUnused`, and the story
`EdgesInvitation.DoesNotTakeTheNameOfASessionThatItsSuccessorHas`, which loses an event without the fix. Both show the expiry, which was also
repeated on real brokers. By its timing the first sighting took the other route, which only `NameResolverTest.ABindingOutlastsAnInvitationThatItsLogCannotHonour` shows.
The simulator now also checks before each round that every open name has a binding.

**Cost.** One log entry for each invitation that goes unused. Its binding stays in etcd if the group has moved meanwhile, which does no
harm.

**Found by** an independent tester of the core.
