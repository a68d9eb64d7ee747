# `weir recover` hid which brokers it lacked

**How it showed.** It said only that the order took too long to arrive. No release had this.

**Cause.** The refusal that names the brokers had the code `unavailable`, so the command repeated the order until it expired.

**Fix.** The code is `invalid_request`, since it takes an operator to change the answer. It advises `weir rebuild-etcd --without`, because a drain would wait for that very stream.

**Test.** `GivenUpSite.ARecoveryNames...`.

**Cost.** None.

**Found by** an independent test of the lease.
