# A failed move of an etcd member kept out every later one

**How it showed.** A member was moved to a host where etcd could not start, and then to a good one. That one waited for ever, and etcd was
left with two voters.

**Cause.** The first attempt had added a learner, and etcd allows only one. A learner that has never run has no name, so the next launcher
did not find it.

**Fix.** A launcher that is waiting to be added removes a learner whose address is not in its plan and does not answer.

**Test.** `test_a_move_that_failed_does_not_keep_out_the_next` in `tests/end_to_end/etcd_majority_test.py`.

**Cost.** None. A learner has no vote.

**Found by** an independent tester of the operator's tools.
