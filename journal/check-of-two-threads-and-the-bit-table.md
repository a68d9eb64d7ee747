# A promise check after the redesign of threads, relays and the index

**Status: record.** The checker wrote part of the index, and none of the broker. The build was 7c11fa75 unless a row says otherwise. The machine had a load average of 100 to 400,
and all runs shared four cores, so this says nothing about speed.

**No run found a loss or a wrong answer.**

| Check | Result |
|---|---|
| A recorded load with its own judge, under kills, pauses, cuts and lost disks: six brokers with `idle_work=0` (at 7f9d4e61), six with `threads=1`, and nine with `idle_work=0` | No rule broke in 18 million deliveries |
| `tests/promises/run --seed 77031`, without the Python and Java clients: nine brokers and two sites, 20 scenarios | **It failed** with one `crash`, which is described below. Every other rule that was checked held |
| Forty reproductions of earlier attacks and faults, three at a time | 36 passed. One needs five cores, and was not run. A flood of handshakes **failed**, with a stall of 5.4 s, and two ran out of time |
| Those last three, each alone | All passed. The flood held others up for 0.09 s, and for 0.08 s on 6bd1ffa6. The first run had shared its cores with another attack |

**The crash** was the check's own doing: it kills a command after 40 s. `weir tenant set --end-sessions` had been sent 0.2 s before `site_is_given_up` took a site away, and it was still
waiting for the outcome, as it said. Other commands that need the lost logs were answered 9 s later, once those had been recovered, and so was this one's second attempt. The check stops
its clock during such an outage only for widenings and deletions. We did not establish whether this order ought to need those logs, so the check is unchanged.

## Tests that lost lines since 6bd1ffa6

Most went with the mechanisms that they tested, or have successors that are as strict. These did not, at 7c11fa75:

- Nothing replaced the four `ManyTenants` tests, in which twenty tenants fill the turns together, or the test that a burst which is cut short is charged in full.
- The known issue of a subscribe that waits while other brokers retake the room went from under 40 s to 54 s, and its expected failure was widened.
- `RolesReturnToABrokerThatIsSlowedNoMoreThanItsPeers` has other slowdowns than before.
