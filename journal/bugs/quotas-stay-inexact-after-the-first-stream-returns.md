# Quotas stayed inexact after the first stream had returned

**How it showed.** In the simulator, two brokers each took one subscription while the first stream's primary was cut off. Half a minute after it was back, they admitted 12 in all under a quota of 10.

**Cause.** A broker that has given a question up does not wait for the next, until some answer comes. But it never repeated the lost question. So its next
[reservation](quota-is-taken-once-at-each-broker.md) was granted without an answer, for any tenant, however much later that was.

**Fix.** The broker repeats its last question in each heartbeat until the root answers.

**Test.** `ASilentFirstStream.LeavesQuotasExactOnceItIsBack`.

**Cost.** One small message for each broker and heartbeat while the root is silent.

**Found by** reading the code, while writing the expected failure for the outage itself.
