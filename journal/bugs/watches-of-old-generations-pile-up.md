# The watches of old generations piled up

**How it showed.** From the seventh rebuild etcd often held only some of a broker's watches, and from the 63rd none, while status exited 0.

**Cause.** Each generation added its prefixes to one request, which may have 128 operations.

**Fix.** A broker ends a generation's watches when it starts the next one's.

**Test.** `EtcdStoreTest.WatchesThatHaveEndedLeaveRoomForOthers`.

**Cost.** None.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
