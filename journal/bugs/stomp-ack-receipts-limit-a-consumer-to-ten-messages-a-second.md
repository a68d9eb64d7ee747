# Waiting for each ACK's receipt limited a consumer to ten messages a second

**How it showed.** 80 receipts took 7.9 s. No release had this bug.

**Cause.** A bookmark was sent as a change is, so the next one lingered for 200 ms, waiting for a change's answer that never came.

**Fix.** A session with no unanswered change sends at once.

**Test.** `ConfirmingEachEvent.ABookmarkIsNotHeldBackLikeAChange`.

**Cost.** None.

**Found by** an independent test of [the fix](stomp-repeats-messages-whose-ack-had-its-receipt.md) that brought it.
