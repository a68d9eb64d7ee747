# A STOMP reader that paused was cut off for another tenant's buffers

**How it showed.** `stomp_memory_test.py` failed about one time in three under TSan on a busy machine. Its bystander, with one
connection, was cut off while another tenant's thirty connections read nothing. The bystander begins to read only when the
publisher has finished, which there takes over 5 s.

**Cause.** There were two. A connection that waited for its reader was charged for the messages that it held and also for three
copies of the next one, although those copies are made only after the others have gone. That came to 3.8 MB for events of 500 kB,
nearly half of the test's pool. And each tenant's five seconds ran by themselves, so a tenant could be cut off while a heavier
one, which had been noticed later, filled the pool.

**Fix.** The copies of an arriving frame are charged only beyond the memory that they will replace
(`SessionAdapter::buffered_bytes`). No tenant's connections are ended for a time-out while a heavier tenant is over its share, and
each review slows every tenant that is (`Tenants::review`). So of two tenants, one that holds under a third of the pool is never
cut off. The end-to-end test is unchanged.

**Test.** `Stomp.AFrameThatWaitsBehindUnreadMessagesIsNotChargedForTheirMemoryAgain` and
`TenantsTest.ATenantIsNotEndedWhileAHeavierOneFillsThePool`.

**Cost.** A lighter tenant with a stuck connection can stay slowed 5 s longer for each heavier tenant that is stuck too.

**Found by** an end-to-end test on a busy machine.
