# Losing a machine without a sound

**Status: stands.** When a relay fails, two other relays share its streams, and the sessions of a silent broker catch up
straight from the primaries.

**Decision.** A lost relay's lane is split between two lenders, relays inherit no sessions, and the heirs of a silent broker
are replayed by the primaries. On 80 two-core machines the longest delay fell from 3.3 s to
[under 1.5](measurements-on-80-machines.md#faults). While nothing fails, only the choice of heirs differs.

## Where 3.3 s went

From the logs of `second-round/faults-1`: 0.7 s to notice, 1.3 s to repair the edges' gaps, and 2.2 s more to replay the
dead relay's own sessions, whose oldest events came 1.3 s into that. One broker did nearly all of it:

- It borrowed the whole lane, so it sent twice as much, and it repaired all 26 children's gaps.
- It was next on the ring, so it also inherited 291 of the sessions.
- For those it fetched and matched two thirds of the whole feed, with nobody to share the work.
- It was allowed 128 KB of replay in a turn, and being busy it had few turns.

## Trials

16 two-core brokers in one site, with 500,000 filters. A relay, a primary and another relay go silent in turn. The figures are
the longest delay after each, in ms, from one run (`bench/results/field/failover`). Nothing was wrong in any.

| | Slow machines, 500,000 events/s | Quicker ones, 500,000 | The same, 1,000,000 |
|---|---|---|---|
| Before | 2,562; 1,558; 2,327 | 1,795; 1,092; 1,476 | 2,439; 1,358; 1,586 |
| An allowance that grows with the turn, and a stretch unpacked once | 2,170; 1,451; 1,696 | | |
| And two strands, no sessions for relays, and summaries after repairs | | 1,106; 1,085; 1,089 | 1,459; 1,312; 1,215 |
| **And heirs replayed by the primaries** | | 1,250; 1,122; 1,186 | 1,162; 1,190; 1,383 |

The last step costs about 0.1 s where there is time to spare. It was kept because it does not grow with the feed: at twice
the rate its replays took 0.2 to 0.4 s, and the relays' 0.4 to 1.0. After a SIGKILL the range is short and it lost, so it is
used only when the old broker has been silent.

On 80 brokers in three sites that gave 1,681 ms for a relay and 1,523 for a primary, still over. The logs showed two more
things. Silence was judged only at the next chores, up to 150 ms late. And an heir spent 130 ms encoding one summary for each
of 12 primaries, which it had yet to dial. With those mended the same faults took 1,418 and 1,317 ms.

A SIGKILL of the busiest of 80 brokers on one machine, at full load and beside other work, took 374, 410, 563 and 327 ms
before, and 264 and 247 after. With the primaries replaying there too it took 324 and 597.

| Not chosen | Why |
|---|---|
| A warm standby for each relay | The lenders have the summaries already. The time went on bytes, which a standby would have to move too |
| Six lanes | 15% more processor time when nothing fails |
| Half of the children to each lender | Both lenders would pull and match the whole lane |
| Four chunks of replay in a primary's turn | Quicker replays no longer fell into convoys, and a story failed. Not timed |
| A shorter `silence` | It is half of what remains, and an operator may lower it. A slow broker is then more often taken for dead |

**Wrong guess.** That the allowance was the whole cause: the arithmetic of turns and chunks matched the logs almost exactly.
Mending it alone gained 0.1 to 0.6 s.

## The links that took 64 s

After a 60 s cut in the second round, two relays took 64 s to reach some of the far primaries. We suspected TCP's backoff, or
a half-open link. It was neither, and nothing was changed:

- A broker gives up a call after 0.7 s and makes a new one, on a new socket, 0.3 s later. No timer of its own or of TCP's
  lives long enough to grow.
- Both ends were idle for the last 27 s. The three primaries that one relay could not reach kept sending about 5 segments a
  second again, as they would if calls arrived and their answers were lost. The machines' network reported itself broken then.
- In three more cuts, `bench/field/probe` opened plain connections beside the brokers. Every link was back within about a
  second of the network's return, as the probe's were (`bench/results/field/*-links.log`).

So the evidence points at the network, though the fault did not recur and so was never caught in the act.
`Failover.ALinkReturnsWithinASecondOrSoHoweverLongTheCut` holds the broker to its part. One limit is real: a path whose
round trip is over half of `silence` never links at all.
