# A deposed edge whose clock runs far too slowly goes on delivering

**How it showed.** By reading [the fix](deposed-edge-goes-on-delivering.md) that gave edges a lease, and then in a story. An edge is cut off with one subscriber, while its
clock runs at about a third of the true rate. Another process takes the session over, and the old one is still sent an event that is published after that. Nothing is
lost, but the new process could then get an earlier event of that publisher under a new filter.

**Cause.** The lease is measured on the clock of the edge that holds it. A machine that is suspended has a clock that stands still.

**Fix.** None yet.

**Test.** `EdgeWithASlowClock.StillDeliversAfterItIsDeposed`, which is expected to fail.

**Cost.** None.

**What failed.** No lease can do without a clock. An edge that is cut off hears the same whether or not it has been deposed, so it must either trust its clock or
ask its backup after each event has arrived. Asking would be correct. It would add a round trip, and the backup's longest turn, to every delivery.
That has been tried: the lease covered only what had arrived before the last confirmed question, and the edge asked as soon as a batch waited. The story then passes. At a tenth of the
load, on an overloaded machine, the p99 went from 27-28 ms to 37-45 ms. It has been held back because with its timing seed 886 of the simulator ends with a broker that is not ready.
