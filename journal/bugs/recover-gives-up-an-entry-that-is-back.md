# A recovery gave up an entry that a running broker had brought back

**How it showed.** An entry was damaged on both holders while a former holder, which had it, was down. The holders' disks filled, and that broker returned.
`weir recover` was accepted and gave the entry up, where it should have said that the log was still being fetched.

**Cause.** A copy remembers that it has asked every broker for an entry in vain, and forgot that only once it had stored the entry. Without room it never did.

**Fix.** It forgets as soon as any broker answers that it has the entry (`core/log/replication/backfill.cpp`). The command is then refused, and the log repairs itself once there is room.

**Test.** `AnEntryThatAFormerHolderBringsBack.IsNotGivenUpForWantOfRoom`.

**Cost.** The operator must make room in this case, as was already so if the former holder had never been down.

**What failed.** The first fix kept that broker's own earlier answer. If it had first come back without its disk, and said that it lacked the entry, the copy
took the entry for lost again each time that it asked anew, and an order that came before the reply was obeyed. Each answer now replaces the broker's last.

**Found by** a reviewer of the fix for [abandoned branches](recover-takes-an-abandoned-branch.md). A reviewer of the first fix found the rest.
