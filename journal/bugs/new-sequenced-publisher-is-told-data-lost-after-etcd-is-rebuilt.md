# New clients were refused after etcd was rebuilt

**How it showed.** A new sequenced publisher got `data_lost`, and a healthy STOMP connection `fenced`.

**Cause.** A rebuild counted as a possible loss of publishers, and of every deletion.

**Fix.** Only a stream's reset counts. A broker remembers the highest rank of each list of deletions that it writes, so older connections are refused only if a rebuild lacked some broker's disk.

**Test.** `Recovered.ANewSequencedPublisher...` and `stomp_etcd_loss_test.py`.

**Cost.** With a retired broker in the membership, older STOMP connections must still connect again. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
