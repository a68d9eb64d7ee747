# The snapshot after a widening was lost by a clean close

**How it showed.** A session was away during a widening. Its next process took its missed events, and closed with the new snapshot unread. No later process got the added keys.

**Cause.** The snapshot counted as renewed when its change was logged, which is before the application is given any row.

**Fix.** It stays outdated until a checkpoint after its answer is confirmed.

**Test.** `test_it_is_owed_until_it_has_been_confirmed`.

**Cost.** The snapshot can come again after a reconnection.

**Found by** an independent test of keys and replay.
