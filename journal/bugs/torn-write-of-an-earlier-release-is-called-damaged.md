# A torn write of an earlier release was called damaged

**How it showed.** In a unit test only. If the power failed under 0.2.0 and this version started next, a log could wait for an operator although nothing was lost.

**Cause.** Since [files are erased before they are reused](last-entry-taken-for-a-torn-write.md), a sector that is not blank counts as written. That rule was applied to the files of earlier releases too.

**Fix.** A segment's nonce says whether its file was erased: those of earlier releases are all odd. Their files are judged by their own rule again.

**Test.** `ABadLastEntry.IsNotCalledDamagedIfItIsTornInAFileThatAnEarlierReleaseReused`.

**Cost.** A nonce has one random bit fewer.

**Found by** a review of the changes to tests.
