# A late request undid a revocation

**How it showed.** The first copy of a `weir tenant issue` was stranded. The operator later revoked the credential, and every
broker confirmed that. The old request then arrived and added the credential again. A late `weir tenant set` widened an
entitlement in the same way.

**Cause.** A broker applied an order to the newest record, however old the order was. Drains and recoveries had the same fault.

**Fix.** A command first reads the revision of what it will change (the tenant, the membership or the log's placement) and sends
it with the order. The broker refuses the order with `conflict` if etcd has another revision. An order that changes nothing is
still written, so it too makes earlier orders fail. `tenant` and `drain` read again and retry. `recover` stops, because its checks
no longer hold. `rebuild-etcd` already named a generation.

**Test.** `LateTenantOrder.*` and `LateOrder.*` in the simulator. `client_commands_test.py` checks that the commands send the
revision, and retry.

**Cost.** Each command makes one more read of etcd. There is a new error code, `conflict`, and a new question, `placement`, which
`weir recover` needs the broker to know.

**Found by** the independent review of `6f17164`.
