# Python's flush swallowed the caught-up mark

**Found by** an independent test of the clients.

**How it showed.** A program called `flush` and then waited for `CaughtUp` for ever.

**Cause.** Reads that give only events dropped that mark, and the ends of snapshots.

**Fix.** They keep the mark for the next `receive`, and `flush` keeps the ends of snapshots too. The first version kept those for ever, and an independent test showed that one
then passed for the end of a later snapshot, which looked empty. They are now dropped when another snapshot is asked for.

**Test.** `check_that_marks_which_a_flush_has_passed_are_still_received` in `tests/end_to_end/python_client/cases.py`.

**Cost.** None.
