# An etcd member could not change its address

**How it showed.** `weir plan` refused the change, and a member that was started at a new address waited for ever for the others to take it back.

**Cause.** The launcher looked for its entry by address only. So the entry at the former address stayed, and etcd admits no new member
while one of its voters is out of reach.

**Fix.** A member that is not listed removes the entry with its name, unless an etcd still answers there, and then joins as usual.
`weir plan` accepts the move of one member of three or more, if the brokers stay as they are.

**Test.** `test_a_member_moves_to_a_new_address` in `etcd_majority_test.py`.

**Cost.** None. Brokers and the other launchers learn the new address only from their files, at their next start.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
