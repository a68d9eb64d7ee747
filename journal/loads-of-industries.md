# Loads that nobody tuned for

**Status: record.** The target is a p99 of 25 ms in every second on any load of Tidewater's size. This entry looks for loads that miss it, and for the causes.

Times are in ms. All runs on a cluster are on a virtual machine of 32 cores, with TLS, by [the usual method](../docs/performance.md#method).
*Withheld* is the processors that the host took away. No run that finished had a wrong delivery.

## The existing loads, at 4434ec24

These are **single looks** of 8 s on six brokers, so they compare nothing. The host withheld at most 0.3 processors. The *families* come from a generator
outside the project, and have three tenths of the full size.

| Load | Seed | p50 | p99 | Worst second | Longest | Change p99 | Brokers' cores | Fan-out |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `random` | 415937 | 467 | 4,194 | 4,850 | 4,901 | 836 | 18.3 | 20.8 |
|  | 579206 | 17.4 | 213 | 270 | 389 | 516 | 15.5 | 16.1 |
|  | 194717 | 28.7 | 131 | 188 | 325 | 393 | 15.5 | 22.0 |
|  | 772639 | 18.4 | 109 | 131 | 228 | 303 | 16.0 | 13.8 |
|  | 27352 | 14.3 | 75.8 | 106 | 192 | 246 | 15.6 | 14.6 |
| `gauges` | 996813 | 12.0 | 1,442 | 1,573 | 1,665 | 1,769 | 12.5 | 14.4 |
| `adverts` | 575098 | 18.4 | 201 | 238 | 372 | 524 | 16.1 | 13.9 |
| `logs` | 758036 | 11.8 | 115 | 156 | 376 | 442 | 14.0 | 7.1 |
| `listings` | 933262 | 13.1 | 106 | 129 | 216 | 270 | 14.4 | 22.1 |
| `telemetry` | 401501 | 11.5 | 94.2 | 113 | 201 | 238 | 14.4 | 3.7 |
| `payments` | 198367 | 11.0 | 50.2 | 60.4 | 157 | 164 | 11.6 | 18.1 |
| `rides` | 343061 | 9.7 | 36.9 | 47.1 | 102 | 125 | 9.5 | 18.3 |
| Family: bands on four to eight of twelve numbers | 770644 | 15.9 | 135 | 213 | 359 | 377 | 14.1 | 6.1 |
| Family: an AND of ORs | 146696 | 13.6 | 49.2 | 71.7 | 131 | 156 | 11.4 | 5.5 |
| Family: topics with open levels | 595289 | 9.7 | 37.9 | 50.2 | 109 | 125 | 8.8 | 5.6 |
| Family: a dozen small fields | 386742 | 9.5 | 26.1 | 32.8 | 77.5 | 94.2 | 8.5 | 6.0 |
| Family: thresholds | 428823 | 10.5 | 25.6 | 29.7 | 73.7 | 96.3 | 9.1 | 6.1 |
| Family: keywords | 136401 | 9.5 | 24.6 | 29.2 | 69.1 | 88.1 | 8.6 | 5.8 |
| Family: NOT IN lists | 257992 | 9.0 | 21.5 | 27.6 | 65.0 | 88.1 | 8.0 | 6.3 |
| Family: weighted sums | 122630 | 8.2 | 14.3 | 15.6 | 33.3 | 52.2 | 8.2 | 5.9 |
| Half of Tidewater on nine brokers, with copies in two sites, and a site frozen | 850697 | 7.8 | 721 | 868 | 956 | 885 | 7.0 | 12.5 |

## New loads

The shapes vary the filters, but share much of their traffic. So [`bench/traces`](../bench/traces/README.md) has loads that were written from the selector language alone,
by somebody who had not read the index. They have storms of changes, very uneven sessions, keys that suddenly become busy, long-tailed lists and arrays. After the first
draft only their fan-out was adjusted, before any was timed at full size.

They are traces and not shapes, so that any build's `weir bench` can play the same bytes. The exception is `papers`, since earlier generators have no arrays.

These are **single looks** of 6 s at the brokers of 4434ec24, with seed 1, while `perf` sampled them. This host had AVX2 but not AVX-512. Where it withheld much,
the row shows only that the load is hard, and not by how much. The audit for missing events covered one session in 10,000.

| Load | p50 | p99 | p99 in each second | Change p99 | Brokers' cores | Fan-out | Withheld |
|---|--:|--:|---|--:|--:|--:|--:|
| `domains` | | | Stopped when 17 s behind. It carried 53,000 to 122,000 events a second | | | | 0.0 |
| `papers` | | | Stopped when 17 s behind. 34,000 to 144,000 | | | | 0.0 |
| `follows` | | | Stopped when 16 s behind | | | | 4.5 |
| `chat` | | | Stopped when 12 s behind | | | | 3.9 |
| `metrics` | 524 | 8,913 | 369, 1,212, 5,243, 9,437, 8,913, 8,126 | 13,059 | 16.9 | 12.1 | 0.1 |
| `ledger` | 2,884 | 3,801 | 721, 2,064, 3,539, 3,801, 3,932, 3,801 | 8,651 | 9.9 | 12.7 | 6.7 |
| `rows` | 279 | 3,146 | 65, 62, 1,704, 3,211, 3,080, 2,490 | 1,081 | 13.7 | 19.0 | 2.1 |
| `flows` | 57 | 999 | 80, 117, 483, 836, 1,180, 1,081 | 1,802 | 17.2 | 12.0 | 0.0 |
| `tickets` | 127 | 803 | 250, 336, 983, 852, 500, 135 | 3,604 | 12.4 | 14.4 | 2.4 |
| `games` | 74 | 213 | 147, 115, 242, 168, 123, 127 | 2,556 | 10.5 | 12.4 | 5.1 |
| `hotels` | 17 | 121 | 53, 51, 152, 48, 34, 34 | 737 | 15.3 | 15.3 | 0.0 |
| `homes` | 17 | 102 | 38, 37, 131, 39, 36, 36 | 270 | 13.8 | 12.1 | 0.7 |
| `random` 415937 again | 295 | 2,228 | 303, 483, 967, 2,687, 2,425, 1,573 | 1,180 | 17.9 | 20.8 | 0.0 |
| `gauges` 996813 again | 557 | 1,901 | 2,032, 1,606, 1,278, 803, 176, 59 | 2,294 | 12.3 | 14.3 | 3.9 |

## Causes at 4434ec24

**An edge that is behind does not use the idle cores.** In `random`, `metrics`, `domains` and `papers` the busiest edge's thread ran 81 to 96% of the time, and the
busiest of the 42 workers 27 to 37%. The brokers took about 17 of the 32 cores.

**An index that has seen no events plans badly, and every index starts so.** `gauges` is worst in its first second, and then recovers. `index_bench --trace` shows the
same on one core, with an edge's share of 333,000 filters and batches of 512. These are single runs on a busy machine, in µs. Each edge of six pulls nearly the whole feed,
so 2 µs an event is a whole core at each.

| Load | Event, `--blind` | Event, `--warm-up` | Change, `--blind` | Change, `--warm-up` | What the plan shows |
|---|--:|--:|--:|--:|---|
| `follows` | 5.5 | 0.9 | 23 | 6.9 | Blind, 270,000 lists go to the bit table, as 7 million programs. Warm, none does |
| `chat` | 12 | 3.5 | 28 | 4.2 | The same, with 200,000 |
| `metrics` | 2.0 | 1.0 | 2.1 | 1.2 | The same, with 68,000 filters |
| `domains` | 13 | 11 | 1.7 | 5.8 | Blind, 11 filters are run whole for each event. Warm, all go to the bit table |
| `papers` | 12 | 16 | 3.8 | 4.7 | An element of an array is found by a search of text. All filters on two common elements go to the bit table |
| `flows` | 1.8 | 2.5 | 2.7 | 3.0 | Five checks for each match. An OR of about 40 ranges costs 0.2 µs on every event |
| The other six | 0.5-1.1 | 0.6-0.8 | 0.8-5.0 | 1.4-3.1 | The index is not their limit. `tickets` has 13 rows for each filter |

**One filter can cost more than all others.** In one draw of `papers`, a single OR of some hundreds of elements took 29 µs of every event.

**Falling behind made `metrics` worse.** Its rounds were 1.3 s late at the 99th percentile, but 1.7 million events were replayed, and deliveries were 9 s late.

**Storms wait.** In `hotels`, which otherwise keeps up, changes waited 655 ms to be admitted at the 99th percentile.

The first guess, from the profile of `follows`, was that long lists are dear in themselves. The warm figures show that they are not.

## With better plans before any event

Single looks again, by the same method, at 9f356899, which has only the index's first remedies. The host again lacked AVX-512.

| Load | p50 | p99 | p99 in each second | Change p99 | Brokers' cores | Withheld |
|---|--:|--:|---|--:|--:|--:|
| `gauges` 996813 | 27 | 168 | 48, 55, 246, 94, 63, 34 | 524 | 10.6 | 3.4 |
| `games` | 17 | 98 | 33, 35, 119, 39, 29, 28 | 418 | 14.4 | 0.4 |
| `tickets` | 43 | 352 | 72, 92, 410, 377, 233, 201 | 2,032 | 13.8 | 0.5 |
| `chat` | 1,671 | 3,670 | 754, 1,901, 3,277, 4,194, 3,670, 2,884 | 1,245 | 17.4 | 0.4 |
| `follows` | 1,507 | 4,850 | 1,540, 3,342, 5,243, 5,505, 5,112, 4,588 | 7,602 | 12.9 | 1.5 |
| `rows` | 999 | 4,850 | 770, 4,456, 4,897, 4,565, 3,866, 3,121 | 1,278 | 14.3 | 2.0 |
| `metrics` | 385 | 6,291 | 238, 623, 3,080, 5,767, 6,816, 6,685 | 11,796 | 16.2 | 0.0 |
| `ledger` | | | Stopped when 16 s behind | | | 1.3 |
| `flows` | | | Stopped when 14 s behind | | | 0.8 |

The slow start of `gauges` is gone, and `chat` and `follows` now finish. `ledger` and `flows` did worse than in their first looks, and one run cannot say why. In both, every event
had been acknowledged, and deliveries were still trickling in 12 s after the load had ended. They and `metrics` have very large sessions, so catching up for those is the suspect. That was not traced.

## Both builds, alternately

*Before* is 4434ec24 and *after* is dc47574e, which has further work on the index, the edge's turns, failover and overload. Each ran three times, in turn, on a host without AVX-512.
Tidewater ran for 10 s. The last three loads ran for 6 s on six brokers, and were stopped if the benchmark had not ended after 48 s, loading and checking included.

Those three were **kept from everybody who changed the brokers** until dc47574e was fixed, so they show whether kinds were mended or only loads. `claims` has lists of
members and ORs of prefixes, `builds` has patterns on long lists of paths, and `cars` has ORs of makes and models beside a circle. They are written as those of `bench/traces` are, but dc47574e does not have them.

| Load | Seed | Build | p50 | p99 | Worst second | Longest | Change p99 | Brokers' cores | Withheld |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| Nine brokers | 604211 | Before | 11.5 | 45.1 | 58.4 | 126 | 139 | 12.5 | 1.3 |
|  | 604211 | After | 9.2 | 31.7 | 45.1 | 94.8 | 106 | 12.5 | 0.4 |
|  | 604212 | Before | 9.2 | 32.3 | 41.0 | 106 | 111 | 12.1 | 0.1 |
|  | 604212 | After | 9.5 | 36.9 | 49.2 | 110 | 129 | 13.5 | 0.0 |
|  | 604213 | Before | 8.7 | 30.7 | 39.9 | 96.0 | 104 | 11.4 | 0.0 |
|  | 604213 | After | 8.2 | 22.0 | 36.9 | 100 | 73.7 | 11.3 | 0.0 |
| Three brokers | 604211 | Before | 20.5 | 69.6 | 92.2 | 235 | 377 | 7.1 | 0.0 |
|  | 604211 | After | 17.4 | 44.0 | 50.2 | 125 | 410 | 7.7 | 0.1 |
|  | 604212 | Before | 17.9 | 63.5 | 77.8 | 261 | 377 | 7.2 | 0.0 |
|  | 604212 | After | 13.8 | 37.9 | 48.1 | 99.9 | 287 | 7.6 | 0.0 |
|  | 604213 | Before | 13.3 | 44.0 | 55.3 | 154 | 233 | 7.1 | 0.0 |
|  | 604213 | After | 13.3 | 35.8 | 46.1 | 103 | 279 | 7.6 | 0.0 |
| Nine, one killed | 604211 | Before | 11.5 | 63.5 | 233 | 371 | 205 | 13.0 | 0.6 |
|  | 604211 | After | 9.7 | 34.8 | 81.9 | 169 | 127 | 12.3 | 0.4 |
|  | 604212 | Before | 10.8 | 45.1 | 156 | 268 | 172 | 12.4 | 0.5 |
|  | 604212 | After | 9.5 | 33.8 | 98.3 | 197 | 131 | 12.7 | 0.0 |
|  | 604213 | Before | 9.0 | 33.8 | 109 | 216 | 129 | 11.2 | 0.0 |
|  | 604213 | After | 9.0 | 28.2 | 109 | 208 | 102 | 11.9 | 0.0 |
| `claims` | 604211 | Before | 217 | 1,933 | 2,064 | 2,239 | 7,995 | 15.6 | 0.8 |
|  | 604211 | After | 43.0 | 639 | 836 | 965 | 6,685 | 16.8 | 0.1 |
|  | 604212 | Before | 418 | 2,556 | 2,687 | 3,111 | 7,733 | 14.5 | 1.2 |
|  | 604212 | After | 104 | 1,180 | 1,507 | 1,820 | 6,029 | 16.9 | 0.0 |
|  | 604213 | Before | 53.2 | 262 | 303 | 533 | 5,898 | 15.9 | 0.0 |
|  | 604213 | After | 52.2 | 258 | 295 | 487 | 5,767 | 16.7 | 0.0 |
| `builds` | 604211 | Before | 3,932 | 7,471 | 8,651 | 8,980 | 3,998 | 15.9 | 0.4 |
|  | 604211 | After | 279 | 2,359 | 12,765 | 12,795 | 3,408 | 17.9 | 0.0 |
|  | 604212 | Before | 4,850 | 12,845 | 13,369 | 13,824 | 13,369 | 15.9 | 0.3 |
|  | 604212 | After | 508 | 4,325 | 4,850 | 4,931 | 4,325 | 17.7 | 0.0 |
|  | 604213 | Before | 3,867 | 9,961 | 10,748 | 10,920 | 8,126 | 16.6 | 0.0 |
|  | 604213 | After | 418 | 9,961 | 13,631 | 13,907 | 14,942 | 17.5 | 0.0 |
| `cars` | 604211 | Before | 14,680 | 18,874 | 19,698 | 19,698 | 9,961 | 11.5 | 1.3 |
|  | 604211 | After |  |  | Not finished |  |  |  |  |
|  | 604212 | Before | 14,156 | 20,972 | 21,496 | 22,044 | 11,272 | 12.2 | 0.2 |
|  | 604212 | After | 12,321 | 16,777 | 17,423 | 17,423 | 8,258 | 12.4 | 0.0 |
|  | 604213 | Before | 11,272 | 15,466 | 15,729 | 15,830 | 8,913 | 12.2 | 0.0 |
|  | 604213 | After |  |  | Not finished |  |  |  |  |

**No run met the target.** In the first two pairs the host mostly withheld more from the earlier build, so the third pair is the fairest.

- **Better.** On three brokers, p99, the worst second and the longest delivery fell in every pair. The median of `builds` fell about tenfold.
- **Not shown.** Nine brokers were better in two pairs and worse in one. After a kill the longest delivery fell in every pair, but only from 216 to 208 in the quiet one.
  `claims` was the same in the quiet pair, and its changes wait 6 s in both builds.
- **Worse.** Three brokers take half a core more, and their changes were slower in two pairs. The worst second of `builds` rose in two pairs.
  `cars` did not finish in two runs of the later build, and finished in all three of the earlier. That difference was not traced.

So the blind plan is mended for some forms, and not as a kind. At dc47574e, `index_bench` takes 58 µs for an event of `cars` when blind, with 258 checks, and 3.9 µs when warm.
The blind plan looks its filters up by the circle and the bounds, and the warm one by make and model too. `builds` takes 1.6 µs blind and 2.1 warm, and `claims` 1.3 and 1.4, with 4.7 µs for a change.
These are single runs on a busy machine.

The other loads of this entry, and the nearly idle cluster, were not run again at dc47574e.
