# A request that etcd refused for good was resent, and called unanswered

**How it showed.** By reading. A value that is too large, or a write to a full etcd, was sent again for five seconds. It then failed with every operation that shared its transaction, as "etcd did not answer".

**Cause.** Every status but 200 was taken for a member's failure.

**Fix.** A final refusal ends the sending. The operations of a shared transaction are sent again one by one. The broker logs `etcd_refused`, and a change to a tenant or a broker reports etcd's reason.

**Test.** `EtcdStoreTest.ARequestThatIsRefusedForGood...`.

**Cost.** The next transaction waits 100 ms after a refusal.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
