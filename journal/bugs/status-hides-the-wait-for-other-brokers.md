# `weir status` hides the wait for other brokers

**Found by** an independent test of the fixes to rebuilding etcd. **Fixed since,** by [a change to that wait](../rebuild-after-a-restore.md).

**How it showed.** One of three secure brokers started alone beside an empty etcd, and logged `awaiting_brokers`. `weir status` said "this broker has not reached etcd yet", which is false. It named neither the wait nor its remedy, which is to start the others or run `weir rebuild-etcd --plan DIR --without ...`.

**Cause, by reading.** `Rebuild::report_wait_for` only logs the wait. It is not part of the directory's `trouble()`, so the broker gives its usual reason for admitting nobody.

**Test.** `test_status_does_not_yet_say_that_a_lone_broker_awaits_the_others` is expected to fail, and only with that false message. The case after it is the control: there etcd keeps its data, and `weir status` names the remedy.

**Cost.** None, since nothing is fixed.
