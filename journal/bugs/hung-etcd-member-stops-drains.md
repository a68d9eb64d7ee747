# A hung etcd member kept brokers from hearing of changes

**How it showed.** While one member's disk hung, the brokers that watched it heard of no change to the membership, so a drain
never finished.

**Cause.** A member counted as working if it named a leader, which one with a hung disk still does.

**Fix.** A member must also have applied the writes that another member had shown a second earlier. Otherwise the broker moves its
watches to the next.

**Test.** `EtcdStoreTest.AWatchLeavesAMemberThatNamesALeaderButAppliesNothing`.

**Cost.** A member that is more than a second behind is left, which makes the broker poll the witnesses once.

**Found by** the independent review of `6f17164`.
