# A new broker could not use the etcd of an old plan

**How it showed.** A cluster that 0.1.0 planned with `--insecure` was planned again to add a broker, and only the new host was given its folder. That broker never reached etcd.

**Cause.** [Every new plan gives etcd certificates](web-page-writes-to-an-etcd-without-certificates.md), so the broker spoke TLS to members that still spoke plain HTTP.

**Fix.** Without security, the certificate serves only to get into etcd, and the broker has nothing to keep secret. So if the handshake fails it calls again without TLS. The launcher of such a cluster's etcd does the same. A secure cluster never does.

**Test.** `test_without_security_a_broker_joins_before...`.

**Cost.** Each connection to a member that has the old folder takes two more round trips. A broker with the old folder still cannot use a member with the new one, which is the point of the certificates, so etcd's hosts go last.

**Found by** a review of the earlier fix.
