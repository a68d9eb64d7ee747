# A member that started with an expired certificate ignored its renewal

**How it showed.** Nodes were restarted after their certificates had expired. The renewal reached the brokers, but etcd never started.

**Cause.** The launcher loaded its own two TLS contexts once.

**Fix.** They are renewed with [etcd's copy](renewing-certificates-breaks-every-etcd-handshake.md).

**Test.** `test_a_member_that_waits_with_an_expired_certificate_takes_up_its_renewal`.

**Cost.** None.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
