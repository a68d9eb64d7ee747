# Checking threads and failover on real processes

**Status: record.** A model that wrote none of the code tried to break the threads, warm backups, relays, precise summaries, the general index,
standby publishers and takeovers without a lease. It found no loss, duplicate, leak, crash or hang within the fault model.

All runs shared one machine of 32 cores with compilers, at a load average that reached 130, so they say nothing about speed. Every broker had `threads=3`.

## The promise check

Each run is `tests/promises/run --seed SEED --set threads=3`, with the Python client. No run is left out.

| Commit | Seed | Second shape | Further settings | Scenarios | Acknowledged events | Changes | Owed deliveries checked | Exit |
|---|---|---|---|--:|--:|--:|--:|--:|
| 36228ac9 | 759079 | `shared-hosts` | | 57 | 282,366 | 111,225 | 784,457 | 0 |
| 2def0698 | 779258 | `six-in-memory` | `copies=two-sites`, `warm_backup_bytes=0`, `relay_work=2ms` | 50 | 228,762 | 111,799 | 608,534 | 0 |
| d2a137a1 | 290311 | `two-sites` | | 55 | 210,976 | 123,795 | 697,097 | 0 |
| d2a137a1 | 400594 | `shared-hosts` | `copies=two-sites` | 54 | 221,594 | 97,731 | 505,371 | 0 |
| d2a137a1 | 918999 | `shared-hosts` | `warm_backup_bytes=0`, `relay_work=2ms` | 63 | 230,679 | 121,557 | 672,400 | 0 |

The last three ran side by side, and none of them played `disks_really_fill`, which seed 779258 did. In seed 918999 a STOMP client with `ack:auto` was killed
with seven events unread, which the documents allow.

**The check's sessions are small, so by default it may never have a warm backup or a relay that sheds streams.** Give it the last two settings above.

### Promises that its list lacks

The documents make these promises, and [PROMISES.md](../tests/promises/PROMISES.md) has no row for them.

| Promise | Source | Tried below |
|---|---|---|
| A sequence number is published once and in order, whichever process sends it | promises | Yes |
| A standby gets the name when the holder closes, dies or freezes | client | Death and freezing, without the time bounds |
| With `copies=two-sites`, any one site may be lost with its disks, and a site that is cut off acknowledges nothing | promises | The first half |
| While a stream is out of reach, sessions that resume get the other streams | promises | Only that nothing is lost or wrong |
| A held-up change says what it waits for | client | Seen once |
| `create` and `resume` fail as stated, and an accepted gap keeps the filters. D15 knows only of deleting | client | `resume` and gaps |
| Both holders have flushed an event before it is delivered. D6 asks for one flush | promises | No |
| A request that was held up never undoes a later one. The rule `late_order` judges it, under D28 | promises | By the check |
| Summaries shrink to nothing when all subscriptions go | promises | No |
| Arithmetic gives the same answer on every broker | selectors | Yes |
| `monitor` changes nothing and shows no filter. A tenant lists and shows only its own sessions | security | Yes |
| `weir tenant delete` leaves no session to the name's next owner | security | Yes |
| Every order leaves an audit line | security | No |
| The Java and C clients keep the native promises | Java README | Java |

## Faults aimed at the new code

A separate script drove `weir pub` and `weir sub --json --stdin`, with an evaluator of its own. Four publishers ran, two of them as pairs with `--sequence --standby`.
Sessions changed their filters all the time. The filters mixed `<>`, `NOT IN`, broad filters that cover narrow ones, and fifteen forms of arithmetic. Values
included zero, negatives, the ends of both number ranges, wrong types and absence.

The script checked each delivery's list of subscriptions, order, repeats and fencing, and checked for each event that a session did not get that it was not owed.
It caught all nine forgeries of one record (seed 204629): three deliveries dropped, three repeated and three with a wrong list.

| Fault | What happens |
|---|---|
| Edge | A session's broker is killed or frozen, and then the broker that took over, 0 to 2 s after the session has moved |
| Deposed | An edge is frozen, and new processes take its sessions. Then it wakes, and so do the old processes |
| Site | A site is killed or frozen, sessions are resumed meanwhile, and often one more broker fails |
| Standby | The name's holder is killed or frozen, mostly together with its stream's primary |
| Any | One broker is killed or frozen |
| Cut | As an alternative to killing, a broker's peer and etcd ports are blocked while clients still reach it. A fenced process also sends a change. *Half* blocks only connections towards it |

*Warm* is `warm_backup_bytes=0`. *Small* is buffers of 1 to 256 KiB. Every run was clean.

| Commit | Seed | Brokers, sites | Faults | Settings and load | Events | Changes | Deliveries |
|---|---|---|---|---|--:|--:|--:|
| 36228ac9 | 851607 | 4, 1 | Edge, deposed | Warm | 18,761 | 5,431 | 40,389 |
| | 816549 | 5, 1 | Edge, deposed | Warm, small | 258,000 | 14,112 | 447,037 |
| | 868259 | 9, 3 | Site, standby | Warm | 19,603 | 4,235 | 39,116 |
| | 188822 | 9, 3 | Site, edge | Warm, small | 98,630 | 5,827 | 131,398 |
| | 36361 | 6, 3 | Site, edge, deposed, standby | Warm, two sites | 32,866 | 8,239 | 25,601 |
| | 924491 | 10, 2 | Any | `relay_work=1ms`, `relay_fanout=4` | 18,394 | 7,083 | 50,241 |
| | 855730 | 14, 2 | Any, edge | `relay_work=3ms`, `relay_fanout=3`, small | 127,371 | 11,872 | 127,424 |
| | 55017 | 3, 1 | Any | Warm, up to 2,700 arithmetic filters | 3,530 | 13,833 | 10,479 |
| 2def0698 | 537533 | 4, 1 | Edge, deposed, standby | Warm, `failback_delay=100ms` | 309,981 | 48,457 | 207,885 |
| | 141909 | 9, 3 | Site, standby, deposed | Warm, small, two sites, `relay_work=2ms` | 164,773 | 12,996 | 185,545 |
| | 990635 | 4, 1 | Edge, any | Up to 16,000 arithmetic filters | 2,021 | 78,770 | 8,078 |
| | 158266 | 4, 1 | Edge, half cut | Warm, up to 10,000 arithmetic filters | 1,613 | 41,205 | 6,449 |
| | 297601 | 8, 2 | Edge | Warm, `relay_work=0s`, 20 arithmetic filters, so that summaries decide | 231,752 | 11,128 | 143,695 |
| | 258441 | 5, 1 | Deposed, edge, standby, half cut | Warm | 147,401 | 12,558 | 224,623 |
| | 315995 | 9, 3 | Deposed, site, any, standby, half cut | Warm, two sites, `relay_work=2ms` | 113,933 | 12,093 | 171,383 |
| | 490555 | 5, 1 | Deposed, edge, standby, cut | Warm | 147,605 | 13,230 | 229,432 |
| | 145667 | 9, 3 | Deposed, site, any, standby, cut | Warm, `relay_work=2ms` | 111,192 | 10,862 | 168,769 |

The brokers' logs of seeds 851607 and 924491 show 170 warm takeovers and 35 spreads of a stream. Nothing counted how often the index planned again, or relays packed.

`weir bench --scale 0.05` (seed 924880, 100,020 filters, warm) ran through nine pairs of overlapping kills and freezes on six brokers. It checked 2,957,811 owed deliveries and found no error.

## Single trials

| Trial | Result |
|---|---|
| Both holders go back to disks from 7 s before, over a modify | Their logs wait, and nothing is acknowledged. `weir recover --all` refuses without `--empty`. IDs rise afterwards |
| `weir recover --all --empty` is interrupted three times, and a holder killed each time | Repeating it succeeds. Sessions are told `data_lost` |
| Both holders of a stopped session restart before its gap is accepted | It is still told. With `--accept-gap` it gets all later events |
| `weir recover --site` with one site for copies, during a change | Every session is told, and loses only that site's events |
| The same with two | No session loses anything |
| `weir tenant revoke` with a frozen broker, before and after it is retired | Exits 1 until the broker has confirmed |
| Brokers start without etcd, on an empty disk and on one from before a revocation | They admit nobody, and refuse the credential once etcd is back |
| `weir tenant delete` with a site down, and eight times while sessions are being made and a broker is killed or frozen | Exits 1 until it is complete. No session is left, and similar names keep theirs. The name's next owner gets a new pseudonym and no old sequence number |
| `weir session list` and `show` with a site down, with another tenant's names, and with 60,000 filters across a failover | Incomplete lists exit 1. Nothing of another tenant is shown |
| Sixteen commands, `/status` and `/metrics` with only `monitor` | Orders are refused, and no filter is shown |
| Java with `-Xcheck:jni`: 180,000 events through four kills, 400 clients closed while in use, NULs and surrogates | Each event came once and in order. No future was left open |

## What was found

These were seen at 36228ac9 or 2def0698. Since c7b6aae5 the documents state the first three. The behaviour of all four is unchanged.

1. **A frozen site passes for a stopped one in `weir recover --site`.** With `copies=one-site` it woke on a sound network, and at once acknowledged ten events that nobody got.
   The runbook tells the operator to make sure that the site is stopped, so this is outside the promises. The command's own test finds only brokers that answer.
2. **A stream that is started afresh forgets its names' last sequence numbers,** so a standby could publish some again. The manual says that the number belongs to the name for ever.
3. After `weir recover --site`, status exits 1 for as long as that site's etcd member is missing. Neither the command nor that section of the runbook says to move it.
4. `weir drain` and `weir session clear-names-lost`, refused for want of the right to administer, add that the outcome is unknown. A tenant without `monitor` is told that either right would do.
