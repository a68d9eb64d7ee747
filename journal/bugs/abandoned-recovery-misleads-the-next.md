# A recovery that was begun and abandoned misled the next one

**How it showed.** A broker that was no holder was told to start a log afresh, and stopped before it had told etcd. The holders returned and
went on. From then on that broker refused to hold the log. Worse, a later `weir recover` said that an intact copy lacked saved entries,
accepted `--empty` in its place, and then kept none of the events that were left.

**Cause.** A recovery first moves its copy's head a thousand epochs on, and marks it as saved. The broker went on reporting that head as
the log's, and kept the copy because it seemed newer than the placement.

**Fix.** A broker that is no holder knows such a head: it is far beyond the placement's epoch, and alone in its own. The broker reports only
the real entries below it, and does not pass on what that recovery trimmed. It discards the copy once the log has two complete copies and etcd
has confirmed the placement, or when a later recovery sends it a complete one. Until then the entries are kept, since they may be the last.

**Test.** `AnAbandonedRecovery.*`, for a former holder and for a broker that never had the log.

**Cost.** None in formats. The broker still declines to be the log's backup until the log has had two complete copies elsewhere. An entry
that the abandoned recovery had already given up stayed given up in that copy, until [a later fix](abandoned-recovery-can-still-cost-events.md).

**Found by** a reviewer of the fixes to `weir recover`, by reading. The simulator then showed it.
