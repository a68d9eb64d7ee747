# The simulator expected trimming too soon after a failback

**How it showed.** `weir_sim --keys --seed 7710931` broke `logs_trimmed` with five entries kept.

**Cause.** The check was wrong. With `keep` at an hour, a primary looks every 56 s for what it may trim. The check waited that long once, and then 30 s. In this seed the stream went home at 162 s, just before the first wait ended. Its new primary looked at once, then wrote entries of its own, and was to look again at 218 s. The check gave up at 199 s.

**Fix.** The wait is taken once more if a log was taken over during it. Every entry must still go.

**Test.** That seed, which CI now runs.

**Cost.** None.

**Found by** the simulator.
