# Planning again forgot `--base-port`

**How it showed.** A second `weir plan` without the first one's `--base-port` moved every broker to the default port, and said nothing. That
needed an inventory that gives etcd's ports. Otherwise etcd would have moved too, and the command refused.

**Cause.** The plan remembered its other flags, but not this one.

**Fix.** It remembers this one too. `--base-port 0` goes back to the inventory's port.

**Test.** `test_planning_again_keeps_the_base_port` in `tests/end_to_end/operation_test.py`.

**Cost.** A plan's `inventory.toml` has a new key, `port_by_flag`. A plan that an earlier build wrote lacks it, so give the flag once more.

**Found by** an independent tester of the operator's tools, by reading.
