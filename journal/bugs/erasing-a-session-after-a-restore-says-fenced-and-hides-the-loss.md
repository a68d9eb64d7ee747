# Deleting a session after a restore hid the loss

**How it showed.** The process was told `fenced`, and the next one had the old filter.

**Cause.** A deletion was judged by its claim before its history.

**Fix.** Every Open has its history checked first.

**Test.** `Restore.AForgottenProcessThatDeletes...`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
