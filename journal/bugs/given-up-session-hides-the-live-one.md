# A session that had been given up hid the later one of its name

**How it showed.** On a real cluster, both holders of a session group were left out of a rebuild of an emptied etcd. A session was made again in
another group, and the holders returned. Through the first group's primary, a new process of the later session ended with `data_lost`.
`weir session delete` there reported success, but the session kept its filters and its backlog. Through other brokers all was well.

**Cause.** [The primary's check of its names](returning-log-has-no-bindings.md) kept the older record as a tombstone. A broker looks
for a name in the logs that it leads before it asks etcd, so it found the tombstone. A record that had ended already was kept too.

**Fix.** The older record is erased, whether or not it had ended. The primary remembers which process had it open, and tells that one `data_lost`.

**Test.** `EtcdLossWithoutALog.ARecordThatWasGivenUpDoesNotHideTheLaterSession`.

**Cost.** That memory is not in the log. If the group moves before the process has reconnected, it ends with `session_deleted` instead.
A new process gets the later session through every broker, and is not told that there was an earlier one.

**What was rejected.** Keeping the tombstone and asking etcd first is not enough. Once the later session had been deleted, the next check
would bind the name to the tombstone again.

**Found by** an independent tester of the fix for a returning log.
