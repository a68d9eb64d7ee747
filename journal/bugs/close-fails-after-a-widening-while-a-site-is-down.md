# After a widening, a session could not close while another site was down

**How it showed.** A session resumed after a widening while a site was down. It changed nothing, but `weir sub` gave up closing, and exited 1.

**Cause.** The library's own change, which renews the snapshot, waited for the fence, and a close waited for every change.

**Fix.** A close drops such a change. The snapshot stays owed to the next process.

**Test.** `test_a_new_snapshot_that_waits_for_a_site_does_not_hold_up_a_close`.

**Cost.** None.

**Found by** an independent test of keys and replay.
