# Adding a broker let a recovery pass a lease that was still running

**How it showed.** Five of eight brokers were cut off, with both holders of a stream. Once a ninth had joined, `weir recover --empty` succeeded, and the holders went on acknowledging events that were thrown away.

**Cause.** Each side chose the brokers that grant [the lease](../site-lease.md) from its own membership. The holders counted three of six, and the recovery three of seven.

**Fix.** The placement names those brokers. The primary writes it again when they should change. That also ends the lease that session groups had been given by mistake, which no recovery waited for.

**Test.** `GivenUpSite.ABrokerThatJoins...`.

**Cost.** A placement has one more field, and a join or a retirement may cost each stream a write.

**Found by** an independent test of the lease.
