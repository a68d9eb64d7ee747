# A slow link with TLS was taken for silent

**How it showed.** Three brokers in three sites, with TLS, were joined by paths of 128 kbit/s and had almost no load. Their links broke 6 and 16 times in two runs
of 30 s, and deliveries waited for up to 13 s. Without TLS none broke, and none had before [heartbeats were padded](large-packets-lost-at-a-holder.md). Nothing was lost.

**Cause.** Part of a frame counts as a sign of life, but only decrypted bytes were counted, and TLS decrypts nothing until a whole record has come. A padded
heartbeat is one record, which took over half a second on such a path. Any 16 kB of events would have done the same.

**Fix.** Between brokers, the bytes of an unfinished record count too. No link then broke in the same run.

**Test.** `EventLoopTest.PartOfATlsRecordFromAPeerCountsAsPartOfAFrame`.

**Cost.** None. The padding still delays what is queued behind it, by up to a second at that rate. At 100 kbit/s and below, links still broke under the same load.

**Found by** a reviewer of the fix for links that lose large packets.
