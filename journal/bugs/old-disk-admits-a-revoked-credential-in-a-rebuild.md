# During a rebuild of etcd, a broker with an old disk obeyed a revoked administrator

**How it showed.** `weir tenant revoke staff` exited 0. Later a broker was restored from an earlier backup, and started while a rebuild of etcd was waiting for another that was down. It accepted
the revoked credential, and on that client's order it retired the missing broker. The other brokers refused the credential throughout.

A story written for the fix showed a second way. If the broker with the old disk was the only one left, the rebuild put back its old records for good, although etcd had lost nothing and still had the revocation.

**Cause.** A broker that started during a rebuild took its tenants from its own disk, so that an operator could get in, and learned of nothing newer until the rebuild ended. And the last step of a rebuild
carried names and placements over from the old generation, but not tenants.

**Fix.** No tenant is taken from the disk alone. Until a broker can use etcd it admits only the tenant `operator`, by
[a provisional record](secure-cluster-locks-out-rebuild-etcd.md). In a rebuild it waits for that until every broker has done its part or is out of reach, and reads both the old generation and the new.
Tenants are now carried over by the same rule as names.

**Test.** `StartedWithoutEtcd.AnOldDiskDoesNotOverruleWhatOthersHavePutBack`, `.AnOldDiskDoesNotOverruleWhatEtcdHas`, `.ABrokerWaitsForOneInReachThatHasYetToPutBackWhatItKnows`,
`.ARevokedCredentialIsPutOutOnceABrokerThatKnowsBetterReturns` and `.ARebuildFromAnOldDiskKeepsTheRevocationsThatEtcdHas`.

**Cost.** A broker that starts during a rebuild refuses all other tenants, administrators included, until the rebuild ends, and the operator for at least `failback_delay`. They are told to try again. While it is
linked to a broker that cannot do its part, it refuses the operator too, and logs `credentials_unchecked` with that broker's name. Brokers that have not restarted admit whom they did before.

**What stayed open.** If the broker's disk and etcd are both from before the revocation of one of the operator's own credentials, and every broker that knows of it is down or cut off from both, that credential is accepted
until one of them reaches etcd (`StartedWithoutEtcd.ExpectedToFailTheOperatorsRevocationHolds...`). Everything that the broker can see is then just as if there had been no revocation and those brokers were lost for good, in
which case it must obey the credential. So no rule at the broker can tell the two apart.

**What failed.** Nothing was undone. Reading only the new generation would have left a gap: a running broker that is slow to do its part, or cannot reach etcd, has not written the revocation there yet.

**Since closed by a rule.** The provisional record is gone, and a broker that has never used etcd admits nobody. The operator's order goes
through etcd, with a broker's key. The test is now `StartedWithoutEtcd.TheOperatorsRevocationHoldsThoughOnlyStoppedBrokersKnowOfIt`. See [founding.md](../founding.md).

**Found by** an independent tester of the operator's tools.
