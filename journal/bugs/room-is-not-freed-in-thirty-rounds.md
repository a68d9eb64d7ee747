# A test once found no room freed after thirty rounds

**Found by** `test_history_that_a_new_backup_has_fetched_is_freed_oldest_first_too`, once, while other clusters shared its cores.

**How it showed.** Thirty rounds after the oldest session was deleted, `weir_retention_used_ratio` was 1.13. It is usually near 0.8 by then. 416 repeats passed.

**Cause.** The test took thirty fences for the time that freeing needs, and the two have nothing to do with each other. In 24 runs that read the ratio after each round, the segments went
0.53 to 0.75 s after the deletion, at round 11 to 21, and thirty rounds took as little as 0.97 s, even with that extra reading. A flush that is a third of a second late therefore lets the rounds finish first.
The figure fits: the three runs that had reached 59 segments read 1.12, 1.13 and 1.13 until they were freed. The failed run's logs were not kept, so this is inferred.

**Fix.** The test waits until both holders have freed 11 segments, and then does what it did before. All of 30 runs freed at least 14. That is stricter, since the ratio also falls by itself, as the margin for recent writes shrinks.

**Wrong guesses.** That a burst had raised the margin: with the publishing paced in six ways, the ratio fell at the same moment. That a starved broker had been taken for dead.

**Test.** That test. **Cost.** None.
