# An etcd member that was shut out did not come back by itself

**How it showed.** Two members founded a new etcd while the third was out of reach. Its watchdog killed it when it returned, and where
nothing restarted it, etcd went on with no member to spare. The promise check reported a crash.

**Cause.** The launcher replaces itself with etcd, and etcd can neither change clusters nor run the launcher again.

**Fix.** The watchdog makes the member's process call `execve()` on the launcher, through `ptrace`. The process keeps its ID, and
rejoins as after any restart. Where `ptrace` is refused, or the processor is not x86-64, it is killed as before.

**Test.** `test_a_member_of_an_earlier_etcd_is_refused_and_rejoins_by_itself`, and `etcd_is_founded_again` in the promise check, which
no longer excuses the exit.

**Cost.** None until a member is shut out. A SIGTERM that etcd has caught in the moment before it is relaunched is lost with it, so the member
goes on until it is signalled again.

**What failed.** A parent that runs etcd as its child would be more usual. But it cannot catch SIGSTOP, so whoever paused that process, to
copy its folder or to test a failure, would leave etcd running.

**Found by** the promise check.
