# An incomplete snapshot was called a refusal

**Found by** an independent test of the clients.

**How it showed.** Python raised `Refused` for a change that had been made. Java gave its listener the same.

**Cause.** The end of a snapshot used the exception of an answer.

**Fix.** Both have an exception `Incomplete`.

**Test.** `check_that_an_incomplete_snapshot_is_no_refusal` in `tests/end_to_end/python_client/cases.py`.

**Cost.** A program that caught `Refused` for this must catch `Incomplete`.
