# `weir recover --all` advised `--empty` where a copy would do

**How it showed.** One entry was damaged on both disks. `--all` demanded `--empty`, which also stopped a session that had read everything. `weir recover LOG --on HOLDER` needed no `--empty`.

**Cause.** The plan counted only whole copies, while a holder also goes on from one that lacks damaged entries.

**Fix.** `--all` asks the best holder before it calls a log lost.

**Test.** `test_a_log_that_lacks_one_damaged_entry_is_not_started_afresh`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
