# Three seeds in which something waits

**Status: open.** No fix was tried.

**Found by** the simulator, in 10,000 fresh seeds with `--keys`. None lost an event or delivered a wrong one.

| Seed | How it shows | Cause |
|---|---|---|
| 84005405 | With one link broken, two sessions of one connection get nothing for 30 s. One conflates, and logs `conflation_looks_ahead` 109 times | Not traced. Each pass sends nothing and starts again, and the other session stays behind meanwhile. `edge_backlog_bytes` is 10 KB |
| 84001559 | A broker joins, and etcd is rebuilt twice within two seconds. One of its session groups has four copies and no holder | From the brokers' reports: its founding had begun, but was never recorded. Status advises `weir recover --all` |
| 84003050 | Status says that new names wait, 0.4 s after a rebuild has ended | That broker has yet to read the new listing. Seed 84001481 with `--sites` shows the same |

**Test.** `tests/known_issues/seeds-that-stall` is expected to fail.

**Cost.** None, since nothing is fixed.
