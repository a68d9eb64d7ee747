# An error while listing the folder overwrote the journal

**How it showed.** A site restarted while `readdir` failed. Each broker numbered its segments from 1 again, and wrote over the files that
were there.

**Cause.** `readdir` returns null both at the end and after an error, and `errno` was not looked at. A new segment's file was opened
whether or not it existed.

**Fix.** A failed listing is a `DiskError`, so the broker tries again or exits. As a second defence, it exits rather than write to a
segment whose file exists already.

**Test.** `FileDiskTest.AFailedListingIsNotAnEmptyFolder` and `FileDiskTest.AFileThatTheListingMissedIsNeverOverwritten`.

**Cost.** One more system call for each new segment.

**Found by** the independent review of `6f17164`.
