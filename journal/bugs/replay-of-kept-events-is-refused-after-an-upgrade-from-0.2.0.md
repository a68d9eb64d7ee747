# A replay of kept events was refused after an upgrade from 0.2.0

**How it showed.** A cluster that 0.2.0 had founded was restarted while one stream had had no event. After the upgrade, a start before that restart was refused.

**Cause.** That stream's first ID was taken as proof of an upgrade from 0.1.0.

**Fix.** The stream must also have a name that may be older than that restart.

**Test.** `test_a_restart_of_the_second_release_is_not_taken_for_that_upgrade`.

**Cost.** If 0.2.0 itself opened one of its names in two epochs, nothing tells the two cases apart. The start is then still refused, which is better than omitting events. That ends when the restart is older than `keep`.

**Found by** an independent test of keys and replay.
