# Status gave no warning that one host had etcd's majority

**How it showed.** Two of three etcd members were on one host. Status had no warning, and when that host was killed a subscribe had no
answer.

**Cause.** Status counted the members, but not their hosts. Only `weir plan` warned.

**Fix.** Status warns if half or more of the members have the same host in their addresses, unless that is 127.0.0.1.

**Test.** `EtcdMembers.NeedAHostThatHasHalfOfThem`.

**Cost.** None. It is a warning, like those for other clusters that are small on purpose, so status still exits 0. It cannot tell that two
addresses lead to one machine.

**Later.** A warning broke the promise that status exits 0 only if one more failure is safe. With brokers on three hosts or more it is now a risk: `test_status_fails_if_etcd_needs_one_host_of_three`.

**Found by** an independent tester of the operator's tools.
