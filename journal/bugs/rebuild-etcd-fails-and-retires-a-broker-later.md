# `weir rebuild-etcd` failed, and retired a broker later

**How it showed.** With etcd down, `weir rebuild-etcd --without a3` timed out and exited 1. When etcd came back, a3 was retired.

**Cause.** The broker keeps the order, since a rebuild that has begun cannot be called off, but the command had a time limit.

**Fix.** Like the other orders, the command goes on until it knows the outcome. It says that an interruption does not withdraw the order. With `--plan` it still has a limit, and the manual says that this order stands.

**Test.** `test_the_command_does_not_report_failure_while_its_order_stands`.

**Cost.** `--timeout` now holds only with `--plan`.

**Found by** an independent test of the operator's tools.
