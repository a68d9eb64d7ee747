# An order acted without its audit line

**How it showed.** An order took effect while the broker's log took no lines, and its line never appeared.

**Cause.** The line went into the log's ordinary queue, which drops lines when it is full, ignores failed writes and is lost in a crash.

**Fix.** `AuditTrail` holds an order back until its line has been written, and refuses it after 4 s. The log's thread never drops such a line, and writes it
again after a failure. An administrator's deletion of another tenant's session is redirected until its line is written.

**Test.** `Administration.test_a_broker_that_cannot_write_its_log_takes_no_order`, `AuditTrailTest.*` and
`BackgroundLog.ALineThatMustBeWrittenOutlastsFailures`.

**Cost.** A broker whose log is blocked takes no orders. A line counts as written once standard error has taken it, so the log's reader or a power cut can still
lose it.

**Found by** an independent test of tenants.
