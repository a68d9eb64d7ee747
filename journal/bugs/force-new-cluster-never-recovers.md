# etcd never recovered from being forced to go on from one member

**How it showed.** After `weir etcd --force-new-cluster` on a member that had crashed, the other two rejoined with different keys,
gave up, and took the majority away again and again.

**Cause.** After a crash, forcing cuts entries off etcd's log although its keys already show them. Members that replay that log
end with other keys.

**Fix.** The flag is gone. The operator empties the third member too, and the brokers rebuild etcd from their own disks, which
they had to be ready to do after forcing anyway.

**Test.** `test_two_empty_members_found_nothing_beside_one_with_data_but_three_do` runs the procedure on etcd alone, and
`test_the_last_member_with_data_is_emptied_too...` in `etcd_loss_test.py` runs it under a cluster. The test of the flag went with it.

**Cost.** A rebuild needs every broker, or an operator's word that one is gone.

**Found by** the independent review of `6f17164`.
