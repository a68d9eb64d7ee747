# An independent check of expiry, arrays and quotas

**Status: a record.** Somebody who wrote none of these ran real processes of 87fb3f67. One run of expiry, two of arrays and the console's used 0e45842d, whose summaries carry remainders.

## What was found

1. **`--explode` with `--sequence` loses events.** If the number belongs to the message, each element but the first is called a duplicate, and the command exits 0. Of five trades in two messages, two arrived.
2. **A tenant far from its quota can wait.** While one session group was away, each restart of another broker added its ceiling to what is kept, unused share and all. After five restarts of one broker, a tenant with
   85 of 1,000 subscriptions got no answer in 12 s. The manual says that only a tenant near its quota waits.
3. Smaller faults:
   - `--explode d` silently drops the second array of `{"d": [1, 2], "d": [3]}`.
   - A `--sequence-epoch` beyond 64 bits is taken as the largest, so no later epoch can follow it.
   - `--short-rows --columns a,b` refuses a table whose first row is short.
   - `weir explain` shows a member test in its inner form, as `tags[*] LIKE '%#fd0c4a3ae7c478%'`.

The first two findings, and the first two smaller faults, have since been mended. The script of the second then got every answer through eleven restarts.

## What held

| Subject | What was tried |
|---|---|
| Expiry | Three runs of three feeds, each with 10,000 events and 4,400 expiries, through kills, pauses, cold restarts and a standby's takeover. Keys were integers, doubles, strings, arrays and untyped text. Every acknowledgement's ID was right. About 40 subscribers a run agreed with one history: plain, conflating, resumed, frozen, replaying, with snapshots, and of 0.3.0 |
| Large tables | 300,000 keys expired beside a live feed, through a kill and a cold restart. No leave was missing or unfounded, and none passed an entitlement |
| Other cases of expiry | STOMP, a replay from an expiry's ID, a recovery from an older copy, and a time to live and an epoch through drains and a cold restart |
| Arrays | Five runs against an evaluator written for the purpose, with up to 20,000 filters, 16 brokers in a site, an entitlement and a kill. None of 2.6 million matches differed. `weir explain` and the console agreed in the few cases tried |
| Input | About 90 odd or bad inputs to `weir pub`, `weir sub --format` and `json-bodies` |
| Quotas | They were exact, and nothing waited long, after drains, retirements, joins, a broker that died as it joined, a site given up and `weir recover`. Six sessions contended for 12 subscriptions through 24 faults, some of two brokers or all. None of 1,038 grants was beyond the quota, and none of 800 refusals was provably wrong |

Not tried: partitions, skewed clocks, full or damaged disks, and the Python and Java clients. It was not confirmed which of the index's tables held the filters.

## The tests that were changed

- `stale_counts_test.cpp` is stricter. The case that moved there from `tenant_terms_test.cpp` keeps its assertions and gains one.
- `tests/referee/run` is as strict. It alters only events that are marked invalid, and the referee still requires their refusal.
- `account_test.cpp` lost three tests of the deleted timers. Its new test is sound, and `usage_node_test.cpp` now covers two failures. Nothing replaces the test of a broker that keeps restarting. The second finding lies there.
- `reservation.pml` is stricter about exceeding a quota. It holds, and the four shortcuts that were tried break it. It has only one failure, and no longer a dead broker that held the whole quota, so it cannot show the second finding.
