# An authority expired without a warning, beside a later one

**How it showed.** `ca.pem` held the signing authority, with one day left, and its successor. Brokers reported two years.

**Cause.** The authority that lasted longest was counted, whether or not it had signed anything.

**Fix.** Only authorities whose key verifies the broker's own chain count.

**Test.** `test_the_end_of_the_signing_authority_is_watched_beside_a_later_one`.

**Cost.** None.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
