# Events go first in a burst

**Status: replaced** by [changes-in-spare-time.md](changes-in-spare-time.md).

**Decision.** Changes beyond the usual rate wait at their edge, as plain bytes, for 2.5 times the time by which events are later than usual, less 5 ms of slack. At an edge that floods, a change's fence travels while it waits.

## The problem

A burst brings events and changes together. A change costs all brokers 10 µs on Tidewater and 17 on `adverts`, so 450,000 a second take 4.5 to 7.5 cores just when events need them. Adding to the index also stops
an edge's matching. Yet a change may take two to four times as long as an event.

## The options

| Rule | Verdict |
|---|---|
| A fixed delay whenever events are waiting | [The first release had it](changes-on-workers.md), and its changes took 200 ms under any load |
| A fixed delay in a burst | It delays changes at a cluster that keeps up with ease. And an edge sees no burst if a broker upstream is the limit. Reasoned |
| Low priority for compiling | That is a tenth of the cost, and priorities order only one broker's jobs. Reasoned |
| **A delay in proportion to the events' own** | If events end a burst of 100 ms 25 ms late, half of its changes are put off until after it. If they are on time, none is |

The edge knows how late events are from its fences and rounds. It compares that with the mean of the last second. A credit of 1.2 times the usual rate lets steady changes pass however much
that figure wavers. The credit fades as the delay nears 100 ms, since the fence holds those changes up anyway. The delay falls at half the speed of the clock, so that what has waited does not come all at once.

A fence must follow the change's sending, and any widening of the summary. A summary that is TRUE needs no widening, so the first fence after the arrival serves. That part of the delay is then free. An edge that does not flood
waits less by that much.

## What it gains

One cluster for each load, on 32 quiet virtual cores with TLS. The generator made a burst every 3 s, and the rule changed between bursts, in rotation. Each pair is the p99 of events and of changes in the second of one burst, in ms.

| Load | No waiting | **Waiting** | Waiting, with fewer openings |
|---|---|---|---|
| `listings` | 143/225, 197/303, 172/262 | 135/270, 147/303, 121/246 | 164/319, 131/303, 172/336 |
| Tidewater on three | 59/109, 61/106, 55/90 | 45/115, 36/88, 62/184 | 31/94, 48/127, 66/229 |
| Tidewater on nine | 90/125, 88/123, 86/131 | 68/147, 68/143, 55/143 | 62/164, 76/172, 61/147 |

Events gain about a quarter, and changes lose between 4% and a quarter. On three brokers, whose target for changes is only twice that for events, that is no gain on balance. Between bursts Tidewater's changes had a p99 of 45 either way, and those of `listings` went from 60 to 75.

Those runs waited twice the lateness, with no slack. Once rounds were quicker, much of that lateness was only the longer batching of a burst. Alternating in the same way on three brokers, that rule gave 45/100, 35/82 and 38/90,
and the present one 32/84, 37/82 and 36/82. The target there is 25/50.

## Wrong guesses

- **That fewer openings would help.** Each costs a packet from every client, which by arithmetic is over a core in all. So they were put half the delay apart, up to 24 ms, and clients kept their changes for 30 ms in place of 14.
  Events gained nothing that the table can show, and changes were later. It was removed.
- **That separate runs could decide this.** Nine runs of 8 s had suggested that fewer openings took `rides` from 65 to 46 ms, and that waiting took nine brokers from 44 to 78. Their figures followed the processors that the host withheld.
