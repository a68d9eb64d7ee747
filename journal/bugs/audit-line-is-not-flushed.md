# An audit line is not flushed

**How it showed.** By reading. If standard error is a file, a power cut could lose the line of an order that had acted.

**Cause.** The line counted as written once the kernel had it.

**Fix.** The log's thread calls `fdatasync` after such a line, and the order waits for that. The reader of a pipe or a socket, such as journald, answers for its own disk.

**Test.** `BackgroundLog.SuchALineCountsAsWrittenOnlyOnceItIsFlushed`. No real power cut was tried.

**Cost.** One flush for each order.

**Found by** a review of the fix for orders that acted without their lines.
