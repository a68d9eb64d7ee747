# A backup cannot be restored on machines with new addresses

**How it showed.** With etcd emptied, the brokers waited for ever for themselves.

**Cause.** A broker at a new address must enrol before it reads its logs. That is a write, which a rebuild does not take until every broker has read its logs.

**Fix.** None yet. It must also keep a restored copy from calling the live cluster, whose addresses are in its membership. The data is intact, and starts at its old addresses or host names.

**Test.** `test_a_backup_starts_on_machines_with_new_addresses` is expected to fail.

**Cost.** None.

**Found by** an independent test of the operator's tools.
