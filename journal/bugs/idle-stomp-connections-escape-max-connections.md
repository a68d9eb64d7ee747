# Idle STOMP connections escape `--max-connections`

**How it showed.** With a quota of 4, a tenant had 30 STOMP connections open, and was listed as using none.

**Cause.** Only the gateway's native connections were counted, and an unused one is closed after a second.

**Fix.** The gateway tells its broker how many of each tenant's connections have no native one. Keeping that open instead would have cost two sockets and their heartbeats.

**Test.** `test_an_idle_connection_counts_once`.

**Cost.** A tenant with a large pool of idle connections may need a higher quota.

**Found by** an independent test of the operator's tools.
