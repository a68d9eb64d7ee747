# A nearly full disk forgot that a conflating process had returned

**How it showed.** By reading, and then in a unit test. It has not been shown on real processes.

**Cause.** On a nearly full disk, an Open that would not change its record is not logged. That test overlooked `has_holder_left`. So the record went on saying how far the process had been sent
events when it left, and its successor could be given a key's older value after a newer one.

**Fix.** Such an Open is logged.

**Test.** `SessionTable.IsChangedByTheReturn...`.

**Cost.** One small note for each conflating session that returns.

**Found by** a review of the fixes to full disks.
