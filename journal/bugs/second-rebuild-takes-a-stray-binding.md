# A second rebuild preferred a stray binding to the true one

**How it showed.** Seeds 876 and 7004156 failed after [rebuilds had begun to keep what etcd still
has](rebuild-forgets-lost-names.md). A session lost its filters, and a publisher began its numbers again.

**Cause.** A rebuild lets etcd's old value displace a broker's if every broker finds that etcd has lost nothing. Each checks that
by the newest write that it knows of. Just after a rebuild none knows of any, so even an empty etcd passed, with a binding that a
broker had written to it before noticing.

**Fix.** A broker that knows of no write does not vouch for etcd.

**Test.** `EtcdLoss.JustAfterARebuildLetsNoStrayWriteDisplaceAName`.

**Cost.** None.
