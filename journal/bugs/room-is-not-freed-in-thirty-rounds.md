# A test once found no room freed after thirty rounds

**Not traced. Found by** `test_history_that_a_new_backup_has_fetched_is_freed_oldest_first_too`, once, while other clusters shared its cores.

**How it showed.** Thirty rounds after the oldest session was deleted, `weir_retention_used_ratio` was 1.13. It is usually below 0.8 by then. The run's logs were not kept.

**What was tried.** 416 repeats passed, up to 40 at a time on 12 busy cores. In 320 of them the ratio was checked against 0.9, and never reached it.

**Guesses.** The ratio's margin grows with the last six seconds' writes, so a burst raises it though nothing more is kept. Or a starved broker was taken for dead, and the rounds passed during the failover.

**Test.** That test, unchanged. **Cost.** None, since nothing is fixed.
