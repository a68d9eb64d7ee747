# A process of another branch was told `fenced`, and not of the loss

**How it showed.** An older backup was restored, a process opened its session, and a newer backup of the first branch was then restored. The process was told that another had its session.

**Cause.** A loss was looked for only if the record's claim was lower than the process's. Another branch's may be higher.

**Fix.** If the group lacks the process's receipt, only a claim that was made since the restore fences it.

**Test.** `LateNotice.AProcessOfAnotherBranch...`.

**Cost.** None.

**Found by** an independent test of restores.
