# Random loads

**Problem.** Weir met its targets on the loads that it was built against, and fell seconds behind on eight new ones of the same size. Each named shape had earned a mechanism of
its own, and that does not converge. `--shape random` draws loads that nobody designed for.

## Reaching the fan-out

A mean fan-out of 20 among two million filters is a selectivity of one in 100,000, and a drawn filter is usually off by powers of ten.

| Option | Cost | |
|---|---|---|
| Measure sample filters on sample events, and adjust | A hundred matches take ten million checks, for each form at each step. A hot key makes the count swing far more than that | Estimated, not built |
| Compute it | 4 to 165 ms for a whole load, with its tables of texts | Chosen |

Each attribute is drawn from a quantile of its own, and a conjunction tests no attribute twice, so chances multiply. A test on a key returns its mean chance over all keys, and not that of the
key that it drew, so a hundred samples suffice however skewed the keys are. One number tightens each form, and is found by bisection. A measure that filters test by arithmetic is made
from its base and a drawn difference or ratio, so that its chance is known too.

On 30 seeds the index found a fan-out of 13 to 27. Over 40 seeds, drawing an event took 100 to 870 ns and writing a filter 270 to 1,560 ns. Tidewater's take 150 and 490.

## Wrong guesses

- **That a right mean is a measurable one.** In the first version, seven of 30 seeds measured 5 to 8, or 41. Their filters were thresholds such as `x > 3787112`, each passing one event in 100,000, and all passing
  the same one. So one event matched a million filters, and a short run saw none. Alerts are like that, so one load in six keeps them. In the others a threshold passes at least 0.2% of events,
  and other tests make up the rest. Such a load can still measure twice its fan-out in 100,000 events.
- **That throwing away large events was harmless.** Payloads were drawn apart from attributes, so wide events were thrown away most often, and the median load had five attributes. Payloads now take the room
  that is left, and the median is nine.

## What it found at once

With the R-tree index and 222,000 filters, the median seed took about 900 ns an event, and the worst two of 30 took 26 and 80 µs. Both had many weak ranges in each filter and no selective key.
