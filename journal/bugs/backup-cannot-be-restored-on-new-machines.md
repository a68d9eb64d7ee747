# A backup could not be restored on machines with new addresses

**How it showed.** With etcd emptied, the brokers waited for ever for themselves.

**Cause.** A broker at a new address must enrol before it reads its logs. That is a write, which a rebuild does not take until every broker has read its logs.

**Fix.** Such a broker leaves its addresses in the rebuild. Once every broker has taken part, one write moves them all. Moving each by itself would have let a restored copy call the live cluster,
whose addresses are in its membership, and take its brokers' names. A retired broker that does not take part keeps its old address.

**Test.** `test_a_backup_starts_on_machines_with_new_addresses...`.

**Cost.** `weir rebuild-etcd --without` does not excuse a broker from such a rebuild. It must be started, if only with an empty folder.

**Found by** an independent test of the operator's tools.
