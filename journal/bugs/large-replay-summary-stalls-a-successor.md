# The summary for a replay could take a whole turn after a failover

**How it showed.** By reading. Sessions that have failed over get a summary of their own, which is made in one turn. It could come from
filters that count for 100 MB, for which the cost model gives 0.8 s. Besides, deciding whether a replay group is small enough compacted all
of its sessions' records, however large, after each change that they made while behind.

**Cause.** The limit was meant to bound traffic, and counted a filter of 4 KiB as an ordinary one.

**Fix.** The filters may count for a third of `heavy_session_bytes` at most. A larger group is replayed through its relay. A record is
looked at only if its cost is within the limit.

**Test.** `CatchingUpAfterAFailover.*`.

**Cost.** After a failover, sessions with over 21 MiB of filters catch up through the relay, which fetches every event of the range.

**Found by** a developer who was reading the code.
