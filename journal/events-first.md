# Events go first in a burst

**Status: stands.**

**Decision.** Changes beyond the usual rate wait at their edge, as plain bytes, for twice the time by which events are later than usual. Openings are spaced out meanwhile. At an edge that floods, a change's fence travels while it waits.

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

A fence must follow the change's sending, and any widening of the summary. A summary that is TRUE needs no widening, so the first fence after the arrival serves. Half of the delay is then free. An edge that does not flood
waits only half as long.

Each opening costs a packet from every client, whatever it opens. So while changes wait, openings are half their delay apart, up to 24 ms. A client keeps its changes for up to 30 ms, in place of 14, or it would send them between two openings.

## What it gains

One build with switches, on 32 virtual cores with TLS. Single runs of 8 s with one seed, as the events' p99 and the changes', in ms. The processors that the host withheld are in brackets. The credit did not fade yet.

| Load | No waiting | Waiting | And openings spaced out |
|---|---|---|---|
| `listings` | 221, 377 (5.1) | 164, 258 (1.4) | 143, 279 (1.1) |
| `rides` | 80, 131 (1.3) | 65, 135 (1.0) | 46, 121 (0.5) |
| Tidewater on nine | 44, 86 (0.2) | 78, 152 (1.7) | 63, 156 (2.2) |

**These runs prove little,** since the figures also follow the withheld processors. The ratio of the two does not, and it rose from 1.7 to between 2 and 2.6.
