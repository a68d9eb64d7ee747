# Stopping a drained relay stalled its site

**How it showed.** In a cluster of one site, an edge with 150,000 filters delivered nothing for half a minute after its drained
relay was stopped. The same happened when a stand-in died while the edges were moving back.

**Cause.** An edge that has a relay sends its summary to the next one slowly. That was decided once, so the edge kept to the slow
rate after it had lost the relay.

**Fix.** Whenever no working relay serves a sublane, the rest of the summary is sent at once. Stopping a relay in the middle of a
move now costs what its death would cost at any other time: about a second in that cluster.

**Test.** `ASummaryGoesAtOnceWhenTheRelayThatWasBeingLeftStops` in `tests/sim/stories/stalled_flows_test.cpp`.

**Cost.** The new relay indexes all its children's summaries at once, as after a crash. `weir drain` waits up to a minute for the
edges to move, so it takes longer (`StalledFlows.ADrainDoesNotEndWhileAnEdgeStillUsesTheRelay`).

**Found by** the independent review of `6f17164`.
