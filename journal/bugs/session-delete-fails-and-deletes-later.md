# `weir session delete` failed, and deleted later

**How it showed.** A group's backup was paused while sessions were being deleted. Five of 16 commands exited 1, and their sessions went when the pause ended.

**Cause.** The command gave up after ten seconds, although the deletion was already in the log.

**Fix.** Only reaching the cluster has a time limit. The command then waits for the outcome, and says so, as the other orders do.

The first version tried only once to reach the cluster, so it failed beside a broker that was restarting. An independent test of the fix found that: `test_the_command_calls_again_if_its_server_hangs_up`.

**Test.** `test_the_command_does_not_fail_while_its_deletion_may_yet_be_saved`.

**Cost.** One more round trip. A script that needs a limit must use `timeout`.

**Found by** an independent test of the operator's tools.
