# With TLS, a subscriber on a slow link never got its events

**How it showed.** A session that was owed 300 events resumed over a healthy link of 128 kbit/s. With TLS it got none in a minute, and gave
up over 30 connections as silent.

**Cause.** A client takes part of a frame for a sign of life, but counted only decrypted bytes. [The same fault between
brokers](slow-tls-link-is-taken-for-silent.md) had been fixed only there.

**Fix.** The bytes of an unfinished TLS record count too.

**Test.** `tests/end_to_end/slow_tls_test.py`.

**Cost.** None.

**Found by** an independent tester of the clients.
