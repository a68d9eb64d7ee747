# An outage of etcd was charged to an absent session

**How it showed.** Seed 91026114 ended a session whose subscriber restarted as etcd went down.

**Cause.** A read of etcd from up to `failback_delay` before a round was taken as proof that etcd answered in it. etcd was also asked
only in the last ten seconds of an absence.

**Fix.** A round is charged to an absent session only if a read that began in it was answered. The round waits a little for a distant
etcd.

**Test.** `AnOutageOfEtcd.*`, which scripts what that seed did, and `RetentionTest.NoPartOfAnOutageOfTheDirectoryIsCharged`.

**Cost.** A group reads etcd once in each round while it has an absent session with a time limit, which includes a temporary one.

**Found by** the independent review of `6f17164`.
