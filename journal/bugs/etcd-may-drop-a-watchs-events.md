# etcd may drop a watch's events in silence

**How it showed.** Only by reading: etcd 3.4.23 can lose a slow watcher's events at a compaction. A broker would then miss a change of membership or of a tenant until its watch restarted. It was not reproduced on a real etcd.

**Cause.** The watch was trusted to be complete for as long as it stayed open.

**Fix.** Every 20 s a broker also reads the watched keys that have changed since its last reading. Restarting the watch instead would have sent every value again to every broker.

**Test.** `EtcdStoreTest.AWriteThatEtcdsWatchDropsInSilenceIsReportedAllTheSame`, with a stand-in for etcd.

**Cost.** One small request from each broker every 20 s.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
