# A sequenced feed hung at a full table, while status was healthy

**How it showed.** A keyed, sequenced publisher reached its stream's share of `retention_bytes`. It was never answered, and `weir status` exited 0.

**Cause.** [Waiting for a disk](briefly-full-disk-refuses-a-new-key-for-good.md) took that fixed limit for a passing one.

**Fix.** That limit gives `quota_exceeded` again. Status reports a publisher that does wait for a disk.

**Test.** `LargeTable.ItMayTakeHalfOfTheRetentionBytes` and `Keeping.ASequencedPublishersNewKeyWaitsWhileAnotherProgramTakesTheDisk`.

**Cost.** The limit goes by the primary's setting alone.

**Found by** an independent test of keys and replay.
