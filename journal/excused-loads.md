# A wait that is excused must end too

**Status: stands.** A session whose stored filters have waited for their tenant's share of time for a whole time limit is loaded at full speed.

**Problem.** [A tenant that escaped its time limit](bugs/subscriber-that-is-never-at-fault-fills-disks.md) could do so again. It had 8,000 forms of filter, which
make each further filter count 63 times against its share, and 300 selectors of 100 kB. It reconnected once, its session was loaded for minutes under a limit of
10 s, and everybody's publishes were refused with `disk_full`.

The first fix had made that wait count. That [expired honest sessions](bugs/connected-session-expires-while-its-broker-reloads-its-filters.md), so `01494835` excused
the load after a lost connection, and `fee95733` four such loads, by any process. Both bounded the number of loads and neither their length, which the tenant chooses.

**Why no test caught it.** The test of the first fix put a session into the state `joining` by hand. Its `load_cause` then had the default value, `client`, which a
real session has only at its fifth load in a row. So the test went on passing, of a case that the attack no longer met. The next commit added a test that an hour's
wait is excused, and nobody read the two together.

| Option | Verdict |
|---|---|
| Count the wait again, or excuse it only up to a bound | Not built. An honest session expires, since nobody can tell it from the other |
| Never pace an excused load | Not built. A tenant that reconnects whenever it has caught up would have no share to keep to |
| Load the filters in another order, or price them by measured time alone | Not built. It mends this script, and the next way to make a load long brings the fault back |
| Pace an excused load for one time limit, and then only by the share of each turn | **Kept.** Either way the wait ends at the limit: with the session if it counts, and with the load if it does not |

The excuse used to be renewed when the session became live. A client could then have confirmed nothing, and reconnected. It is now renewed when the session's stored
offsets are less than a limit behind. A session without filters gets no excuse on the cluster's account, or making one would earn it.

**Cost.** A tenant can take more than its share: at most four loads at full speed, each time that it has waited for a whole limit. The share of each turn still
keeps the others' changes moving. Without a time limit nothing changes, since an absent session holds the streams for ever anyway.

**Tests.** `ALongLoad.*` reconnect as a client does, so that the edge decides whose doing each load is.
