# A child's latest fence went unanswered

**How it showed.** Changes of filter in a site waited, with no fault, until something else there asked for a fence.

**Cause.** A fence may overtake deferred summary entries, and so an earlier fence that waits behind them. The primary answered
with the last number in its queue, which was then not the highest.

**Fix.** `Child::queue_fence` never queues a number lower than one that it has queued before. This is safe, because a later fence
stands for all earlier ones.

**Test.** `src/core/transit/stream/overtaken_fence_test.cpp`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
