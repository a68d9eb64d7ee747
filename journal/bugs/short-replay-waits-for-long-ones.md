# A session that had missed little waited for two long replays

**How it showed.** A session that was owed one event got it only when one of two other sessions had caught up on thousands.

**Cause.** An edge runs two replays at once for sessions that are fewer than 4,096 entries behind, however large those entries are.

**Fix.** There is a third place, for sessions that are less than an eighth as far behind as either of the two still is.

**Test.** `StalledFlows.ASessionDoesNotWaitWhileTwoLongReplaysHoldBothPlaces`.

**Cost.** An edge may run one more replay of each kind.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
