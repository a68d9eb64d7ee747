# Four seeds in which something waits

**Status: open.** No fix was tried.

**Found by** the simulator, with `--keys`: three in 10,000 fresh seeds, and the last in 2,800 more. None lost an event or delivered a wrong one.

| Seed | How it shows | Cause |
|---|---|---|
| 84005405 | With one link broken, two sessions of one connection get nothing for 30 s. One conflates, and logs `conflation_looks_ahead` 109 times | Not traced. Each pass sends nothing and starts again, and the other session stays behind meanwhile. `edge_backlog_bytes` is 10 KB |
| 84001559 | A broker joins, and etcd is rebuilt twice within two seconds. One of its session groups has four copies and no holder | From the brokers' reports: its founding had begun, but was never recorded. Status advises `weir recover --all` |
| 84003050 | Status says that new names wait, 0.4 s after a rebuild has ended | That broker has yet to read the new listing. Seed 84001481 with `--sites` shows the same |
| 633455972 | Of four brokers, one is dead and not retired, and one is draining. A third dies, and the order to undo the drain is refused for lack of witnesses | From the code: `possible_witnesses` counts the dead broker as in service, so the draining one is dropped, and two witnesses are left. Status advises `weir rebuild-etcd --without` |

**Test.** `tests/known_issues/seeds-that-stall` is expected to fail.

**Cost.** None, since nothing is fixed.
