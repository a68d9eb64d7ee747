# The machine that an etcd member had left took its place back

**How it showed.** A member was moved, and its former machine booted. When the new member was next restarted, the old launcher removed it
and joined in its place, at an address that nobody used any more.

**Cause.** The old launcher set its outdated data aside, and then looked just like a member that is being moved.

**Fix.** A launcher whose data is that of a removed member, while another address has its name, keeps the data and exits, saying how to move
back.

A former machine that had been wiped, or that started while the member had no named entry, still looked like an intended move. So `weir plan` now counts the moves, and writes the count into each member's file.
Before a launcher without data changes any entry, it records its count and address in etcd, by a compare-and-swap. If the record, or failing that the member's entry, names another address, the launcher
goes on only with a higher count. Otherwise it exits and says why.

A reviewer of that fix closed two gaps. The record went if etcd lost all its data, and a machine to which the member had once been moved then looked like the later one. Now each running member's
watchdog writes the records that etcd lacks, for every member that etcd lists at the address in its plan. And a move that no plan had counted, such as one that an earlier build planned, was refused with the advice to
run `weir plan` again, which raises the count only if an address changes. The refusal now names the line to add to the inventory.

**Test.** `test_the_machine_that_a_member_has_left_does_not_take_its_place_back`, the `test_a_former_machine_...` and `test_a_move_that_no_plan_has_counted_...` in `tests/end_to_end/etcd_majority_test.py`.

**Cost.** To move a member back to its former machine, the operator must plan again and empty its folder there. Whoever writes members' files by hand must raise `moves` for each move. After a move, the plan's files have a key
that earlier builds refuse, and etcd has a key for the member outside the brokers' prefix.
A move that finds no record waits five seconds, because the members of a new etcd take a second or so to write them. That is a wait and no proof, and a former machine still took the member's place if they took longer.
So each etcd now has its plan's count on its command line, and a launcher with a lower count than the leader's exits (`test_a_former_machine_is_kept_out_even_if...`).

**Found by** an independent tester of the operator's tools.
