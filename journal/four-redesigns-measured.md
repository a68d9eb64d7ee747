# Four redesigns, measured together

**Status: record.** It compares 6bd1ffa6 (*before*) with 5051b412 (*after*), which has the redesigns of overload, filters, threads and relays.

The builds ran alternately on one virtual machine of 32 cores, with TLS, for 12 s a run, by [the usual method](../docs/performance.md#method). Times are in ms.
*Withheld* is the processors that the host took away. It was often one or more, and the slowest runs on nine brokers lost most, so small differences mean nothing.

## Both builds

| Load | Seed | Build | p50 | p99 | Worst second | Longest | Change p99 | Brokers' cores | Generator's cores | Withheld |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Nearly idle | 918270 | Before | 1.5 | 3.0 | 3.6 | 6.1 | 7.7 | 1.7 | 0.2 | 0.0 |
|  | 918270 | After | 1.5 | 3.1 | 3.9 | 6.7 | 7.4 | 1.8 | 0.3 | 0.0 |
|  | 918271 | Before | 1.5 | 3.1 | 3.6 | 6.3 | 8.1 | 1.7 | 0.3 | 0.0 |
|  | 918271 | After | 1.5 | 3.0 | 3.5 | 6.3 | 6.8 | 1.8 | 0.3 | 0.0 |
|  | 918272 | Before | 1.5 | 3.2 | 7.9 | 16.8 | 7.9 | 1.7 | 0.2 | 0.0 |
|  | 918272 | After | 1.5 | 3.3 | 43.0 | 46.3 | 7.7 | 1.8 | 0.3 | 0.0 |
| Nine brokers | 918270 | Before | 30.7 | 125 | 176 | 315 | 295 | 12.3 | 5.0 | 4.2 |
|  | 918270 | After | 15.9 | 63.5 | 84.0 | 196 | 197 | 11.6 | 5.4 | 2.5 |
|  | 918271 | Before | 9.7 | 34.8 | 43.0 | 92.9 | 77.8 | 14.0 | 6.0 | 0.8 |
|  | 918271 | After | 9.2 | 36.9 | 60.4 | 157 | 123 | 12.2 | 5.6 | 0.1 |
|  | 918272 | Before | 9.5 | 30.7 | 63.5 | 88.1 | 75.8 | 14.4 | 6.2 | 0.0 |
|  | 918272 | After | 10.2 | 31.2 | 39.9 | 93.2 | 102 | 12.0 | 5.7 | 0.8 |
| Nine, one killed | 918270 | Before | 26.1 | 109 | 233 | 403 | 385 | 12.3 | 5.2 | 4.8 |
|  | 918270 | After | 9.7 | 35.8 | 104 | 212 | 135 | 12.0 | 5.7 | 0.3 |
|  | 918271 | Before | 13.3 | 65.5 | 197 | 307 | 242 | 13.9 | 5.9 | 1.8 |
|  | 918271 | After | 14.3 | 55.3 | 152 | 252 | 303 | 12.2 | 5.6 | 2.1 |
|  | 918272 | Before | 14.1 | 60.4 | 217 | 303 | 238 | 13.9 | 6.0 | 1.9 |
|  | 918272 | After | 14.3 | 59.4 | 184 | 306 | 213 | 12.2 | 5.6 | 2.3 |
| Three brokers | 918270 | Before | 18.9 | 73.7 | 94.2 | 150 | 209 | 8.8 | 5.1 | 1.8 |
|  | 918270 | After | 36.9 | 86.0 | 104 | 272 | 573 | 6.7 | 4.1 | 0.7 |
|  | 918271 | Before | 12.5 | 53.2 | 69.6 | 121 | 152 | 8.5 | 5.1 | 0.3 |
|  | 918271 | After | 15.4 | 55.3 | 71.7 | 191 | 295 | 6.9 | 4.4 | 0.0 |
|  | 918272 | Before | 10.8 | 32.8 | 38.9 | 63.4 | 90.1 | 7.7 | 4.6 | 0.2 |
|  | 918272 | After | 17.9 | 61.4 | 73.7 | 217 | 360 | 7.0 | 4.2 | 0.0 |

## Single runs of other loads

Only the later build ran these, so they show neither a gain nor a loss.

| Load | Seed | p50 | p99 | Worst second | Longest | Change p99 | Brokers' cores | Generator's cores | Withheld |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 80 brokers | 918270 | 69.6 | 770 | 1,343 | 1,467 | 1,245 | 19.0 | 4.1 | 2.9 |
| The shape `rides`, on six | 918271 | 12.8 | 49.2 | 65.5 | 157 | 176 | 11.0 | 5.4 | 1.0 |
| The shape `logs`, on six | 918271 | 15.9 | 193 | 258 | 445 | 541 | 13.3 | 5.1 | 1.3 |
| A connection for each subscriber, on six | 918272 | 135 | 369 | 492 | 1,120 | 1,311 | 12.5 | 10.4 | 0.1 |
| Nine, one frozen | 918272 | 13.3 | 369 | 705 | 821 | 885 | 12.4 | 5.7 | 1.2 |

## What got better

The brokers take less processor time under load: about two cores fewer on nine in the two quieter pairs, and 0.7 to 2.1 fewer on three.
No gain in latency is shown on nine. In the first pair the earlier build lost more processors to the host, and the other two pairs have nearly the same p50 and p99.

## What got worse

- **Three brokers are slower in every pair, by every measure of latency,** although the host withheld less. A change's p99 is two to four times what it was.
  [The edge's thread is full in bursts](changes-in-spare-time.md#measurements), and changes no longer run on workers.
- **Changes on nine brokers** have a p99 of 102 and 123 in the quieter pairs, against 76 and 78. The longest delivery was later in both.
- **The nearly idle cluster** takes 1.8 cores against 1.7. One of its runs had a worst second of 43, which was not traced.
- **80 brokers** had a worst second of 1,343, where [an earlier run](one-tick.md#what-each-part-gains) had 233. The host withheld 2.9 processors. [The relays' layout](lanes-and-blocks.md#was-that-the-cause-of-770-ms) is the likely cause.

The index is not why `logs` and `rides` got worse. On three brokers with 200,000 filters each and a tenth of the rates, its functions took 1,376 ms before and
1,303 after on `logs`, and 601 and 598 on `rides`. But all of that used to be on workers, and 62% and 84% of it is now on the edge's thread.

No run at full load met the target of 25 ms in the worst second. The longest deliveries after a kill and a freeze were within [the targets](../docs/performance.md#targets) of 500 and 1,500,
but missed the harder aims of 150 and 700.
