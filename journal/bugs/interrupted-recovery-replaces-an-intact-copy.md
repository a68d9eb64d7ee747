# An interrupted recovery replaced the other holder's intact copy

**How it showed.** In the simulator, one holder had lost its disk and the other was down. `weir recover --empty` was begun on the first, which stopped before it had told
etcd. Then both returned. They carried out the order by themselves, and a session got none of its 40 events, although the second holder had them all. A session group
lost its sessions in the same way.

**Cause.** Two restarted holders go on from the copy with the later head. A recovery's mark is a thousand epochs ahead, so it always won.

**Fix.** A holder whose copy ends with the mark of an unrecorded `--empty` neither reports that copy to its partner nor takes over. The log waits for an operator, who can
recover it from the other copy, or order `--empty` again, which looks for every missing event anew. That holder also says which entry its mark follows, so
`weir recover` refuses the other copy if it ends before that.

**Test.** `AHoldersInterruptedRecovery.*`.

**Cost.** An interrupted `--empty` never goes on by itself, even if the other holder returns with an empty disk. No format changes.

**What was rejected.** The other holder could go on by itself. But its disk may be an old one, and the recovery may have erased the only evidence of that: a mark in a
session group says nothing of what had been saved.

**Fixed later.** An order that was not interrupted was still carried out if the other holder returned meanwhile, and so was an interrupted one without `--empty`.
Both were ended by [recording each order before it acts](../orders.md) (`AHolderThatReturnsDuringARecovery.*`). The record keeps the evidence, so the other
holder now does go on by itself.

**Found by** reading the promises, which described this as a limit. The simulator then showed what it cost.
