# A change wiped the bookmark of an ACK that had its RECEIPT

**How it showed.** A consumer resumed, and sent one ACK for its backlog and 80 live messages. That got its RECEIPT, and the 80
came again after a crash. No release promised otherwise.

**Cause.** Every change dropped the session's bookmark, on the ground that its offsets are later. That is not so for a bookmark
that is saved while the change waits for its confirmation. Native clients had the same repeats after a crash.

**Fix.** The note that logs a change says whether the session has saved a bookmark since it was opened at that edge, and if so the
bookmark stays. Any other bookmark is older than the change's fence. Sending the confirmation first would have mended only this
order of events.

**Test.** `EdgeTest.AChangeKeepsABookmarkThatWasSavedWhileItWaited`.

**Cost.** `RequestsTaken` has a new field, and a bookmark is kept for longer.

**Found by** an independent test of [the earlier fix](stomp-repeats-messages-whose-ack-had-its-receipt.md).
