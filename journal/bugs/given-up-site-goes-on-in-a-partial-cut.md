# A site that was given up goes on acknowledging in some partitions

**Status: open.**

**How it shows.** Events are acknowledged after `weir recover` has given their stream up, and so are lost. It takes a firewall that refuses connections, or holders
that still reach etcd or a cut-off broker of another site.

**Cause.** The recovery takes a refused connection for a stopped broker, and so does not wait. Any word from outside the site renews the holders' lease.

**Why it is not fixed.** No fix has been tried. Distrusting refusals would make every recovery from another site take 65 s. The other two need a lease that is granted by
something which the recovery must also ask. If that were etcd, its outage would stop all publishers.

**Test.** The three stories of `GivenUpSite` are expected to fail.

**Found by** the developers, while they wrote [the design](../histories.md).
