# An independent check of the relays' bypass and the pace of writes

**Status: record.** Somebody who wrote none of it read the five changes from eeca2c62 to cd8b1729, and tried a part on real processes of a very busy machine. No loss or wrong answer was found.

## By reading

- **Dear matching can escape the bypass.** Time beyond three times the index's count is held against nobody unless ten offers in a row are dear. A filter whose estimate is far too low, on a relay whose
  other offers are cheap, therefore keeps costing up to 5 ms an offer and 20 µs an event, and its edge is never made to flood. That was not tried.
- **Three tests ask for less than they did,** as the new rule requires. Two in `downstream_test.cpp` now need ten dear offers where one was enough, and a new one covers the single offer that the index accounts for.
  `HasOnlyTheChildFlood...` has a shorter time between readings and five times the events. The test of long replays in `shedding_test.py` is stricter again.
- While any one connection of a lane is paced, all of that lane's are written at 8 KiB and not 64. That costs some writes, and no time.

## The pace of writes

A subscriber with 400 events a second shared its broker with 800 nearly idle connections. The figures are the 98th percentile of the gaps between its deliveries, in ms, from one run each.

| The subscriber is stopped | Before | In the next four seconds | Without pacing, throughout |
|---|--:|--:|--:|
| Once, for 300 ms | 9-12 | 10-14 | 9-15 |
| Ten times in a second, for 90 ms | 6-8 | 8-15 | 8-11 |

So a pausing reader is paced a little, or not at all.

## Recorded clients

One site of five brokers ran the promise check with seed 9107, on four cores of a machine with a load average over 200. A broker was starved, relays moved, and a tenant overloaded the cluster.
No rule on deliveries broke. One session, which was behind already, had no change answered for 25 s beside the starved broker, though its events kept coming. That broker was never judged slow, presumably since all were short of time.

## Not tried

A lost site, blocks of relays, and a path that really queues packets.
