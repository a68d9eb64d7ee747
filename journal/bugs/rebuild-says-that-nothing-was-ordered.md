# `weir rebuild-etcd` said that nothing was ordered, and a rebuild began

**Found by** an independent test of the fixes to restores. No release had this.

**How it showed.** With an empty etcd and one broker of three, `--plan --without a2 --without a3 --timeout 2` failed with "nothing was ordered". Seven seconds later that broker began the rebuild.
The runbook for a mistaken founding also waited for a line that such a broker no longer logs.

**Cause.** The command must first release the brokers that wait for the others, and it did not count that as part of its order.

**Fix.** From then on a time-out says that a rebuild may still begin without those brokers, just as it says later that the order stands. The runbook names `awaiting_brokers` too.

**Test.** The case of `etcd_loss_test.py` that waits for `awaiting_brokers`. Its new check fails without the fix, and the first reproduction now passes.

**Cost.** None.
