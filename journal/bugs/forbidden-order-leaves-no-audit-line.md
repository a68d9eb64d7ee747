# A forbidden order leaves no audit line

**How it showed.** A monitor tried to revoke a tenant. It was refused, and no broker logged that.

**Cause.** The right is checked at the question before the order, so the order is never sent.

**Fix.** Refusing an order, or the question before one, logs the tenant and its credential. Any tenant can cause that line, so it quotes nothing that was sent,
and is written once in ten seconds for each credential.

**Test.** `test_a_forbidden_order_is_logged`. An independent test of the fix found that it missed the questions before `weir recover` and `weir rebuild-etcd`, which
`test_a_forbidden_recovery_or_rebuild_is_logged_too` now covers.

**Cost.** None. The line does not say which order was meant, and is not queued while the log is blocked.

**Found by** an independent test of tenants.
