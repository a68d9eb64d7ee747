# A replay with long filters was refused, or hung

**How it showed.** A replay with 250 filters of 5 KB was refused as too large. On a small disk, it was never answered.

**Cause.** Its filters are one batch, which was limited to 1 MiB. A small disk admits only so many bytes of a session's changes until those are saved, while the replay waited for them all.

**Fix.** A replay's batch may have 16 MiB. It is always admitted up to 1 MiB, and is refused if it needs more than the disk allows.

**Test.** `test_a_replay_may_have_many_long_filters` and `test_a_small_disk_answers_a_replay_with_long_filters`.

**Cost.** Such a batch is one large entry.

**Found by** an independent test of keys and replay.
