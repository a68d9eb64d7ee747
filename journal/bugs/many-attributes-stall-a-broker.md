# Filters on thousands of attributes stalled a broker

**How it showed.** A tenant with default quotas subscribed to a few thousand filters of 20 equalities each, on 4,000 different
attributes. One turn took 1.4 s on a busy machine, and the broker lost all its logs. Nobody was charged.

**Cause.** Whenever the number of values on one attribute had grown by a quarter, the summary sorted all attributes to choose its keys
again. With few values on each, nearly every test in every filter did that.

**Fix.** With more than 16 attributes, the choice waits until there is a new value for every 16 of them, or until the end of a sweep.

**Test.** `Axes.AreNotAllSortedForEachNewValueOfThousandsOfAttributes`.

**Cost.** A summary of very many attributes may keep a poor key for one more sweep, which costs unwanted events at the broker only.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
