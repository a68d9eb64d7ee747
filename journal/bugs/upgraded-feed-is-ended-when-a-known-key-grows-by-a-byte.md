# A feed was ended when a known key grew by a byte

**How it showed.** A table was beyond its share of `retention_bytes`, after an upgrade or a lower setting. An update that was one byte longer got `quota_exceeded`.

**Cause.** That limit had been split from the disk's, and lost its allowance for a little growth.

**Fix.** It has that allowance again.

**Test.** `test_a_known_key_may_grow_a_little_in_a_table_beyond_a_lowered_limit`.

**Cost.** None.

**Found by** an independent test of keys and replay.
