# A forked worker hung in its first call

**Found by** an independent test of the clients.

**How it showed.** Now and then a `multiprocessing` worker hung for ever as it opened a client with TLS.

**Cause.** The fork came while the parent's client thread held one of OpenSSL's locks.

**Fix.** The library uses OpenSSL and its own process-wide locks under a `ForkGuard`, and a fork waits for those. Holding the whole turn instead would deadlock
a callback that forks.

**Test.** `Forks.WaitForWhoeverHoldsALockOfTheProcess`. The race itself is too rare for a test.

**Cost.** Two atomic operations for each read or write with TLS.
