# An old snapshot's end made a new one look empty

**How it showed.** After `modify(..., snapshot=True)`, Python's `receive` at once returned the end of an earlier snapshot. No
release had this bug.

**Cause.** [An earlier fix](python-flush-swallows-the-caught-up-mark.md) kept for ever the marks that another way of reading had
passed.

**Fix.** Only `flush` keeps a snapshot's end, and asking for another snapshot drops it.

**Test.** `check_that_an_earlier_snapshots_end_does_not_pass_for_a_later_ones`.

**Cost.** None.

**Found by** an independent test of that fix.
