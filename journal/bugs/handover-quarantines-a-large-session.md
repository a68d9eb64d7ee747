# A handover put a session in quarantine that had finished loading

**How it showed.** A session of 120,000 filters was resumed while a site was cut off. A drain, or one restart, then ended it for
"2 brokers lost".

**Cause.** As in [the other false quarantine](move-while-loading-quarantines-a-session.md). Besides, a load ended only when its
fence had passed, which a partition can delay for ever.

**Fix.** As there, and a load now ends as soon as its filters are in the index.

**Test.** `OpeningTest.TheLogNamesTheBrokerThatIsLoadingAHeavySessionUntilItsFiltersAreIndexed`, and `InterruptedLoads.*`.

**Cost.** None beyond that of the other.

**Found by** the independent review of `6f17164`.
