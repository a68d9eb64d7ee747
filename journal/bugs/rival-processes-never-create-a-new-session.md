# Processes that started under one new session name could keep each other out for ever

**How it showed.** Five processes opened the same new session at once, with etcd and the clients 10 ms away and no fault. None of them was
served, and none was told that it had been fenced.

**Cause.** A session is created in [two steps](late-open-revives-a-deleted-session.md). Every first Open wrote the name's binding again, which
withdrew the standing invitation. Some rival always did that before the invited client had come back, and that client then began again.

**Fix.** A first Open that finds a standing invitation of the present epoch is given its claim, and writes nothing. The first client to quote
the claim creates the session, and the others then find a name that exists. A late Open gains nothing by this: the invitation is still good
only once, does not last longer, and is withdrawn by a deletion and by any write of the binding.

**Test.** `NameResolverTest.RivalsForANewName...` and `.RivalsForANameWithALeftoverBinding...`. `.ASharedInvitationIsGoodOnlyOnce` and
`.AnInvitationOfAnEarlierEpochIsNotShared` check its limits.

**Cost.** None. Rivals make fewer writes to etcd.

**Found by** an independent tester of the core.
