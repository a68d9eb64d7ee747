# The machine that an etcd member had left took its place back

**How it showed.** A member was moved, and its former machine booted. When the new member was next restarted, the old launcher removed it
and joined in its place, at an address that nobody used any more.

**Cause.** The old launcher set its outdated data aside, and then looked just like a member that is being moved.

**Fix.** A launcher whose data is that of a removed member, while another address has its name, keeps the data and exits, saying how to move
back. A former machine that has been wiped still cannot be told from an intended move, so the guide says to disable it first.

**Test.** `test_the_machine_that_a_member_has_left_does_not_take_its_place_back` in `tests/end_to_end/etcd_majority_test.py`.

**Cost.** To move a member back to its former machine, the operator must empty its folder there.

**Found by** an independent tester of the operator's tools.
