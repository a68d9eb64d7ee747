# Flushing before the acknowledgement, or after

**Status: partly replaced.** A publish is acknowledged only after both copies are flushed, with at most one flush every 2 ms.
That stands, but deliveries no longer ignore the disk: they [wait for one flush](delivery-and-the-disk.md).
The setting has [since been removed](no-unsafe-modes.md).

**Decision.** Acknowledge only what both copies have flushed, and flush at most every 2 ms. The other side is
`acknowledge_before_flush=true`.

## The problem

Acknowledging once both brokers hold an entry in memory survives any one crash, but not a power cut of both. The question
was what the stronger promise costs.

## Measured

`bench/load/tradeoffs nine:default,ack-first,tick-0,tick-8`: 9 brokers at 0.3 of Tidewater for 6 s, all on one virtual disk.
Medians of three alternating runs on a quiet 16-core machine, in ms. Raw rows are in `bench/results/tradeoffs/nine.tsv`.
Nothing was wrong in any run.

| Acknowledge | `flush_tick` | Delivery p50, p99 | Publish p50, p99 | Change p50, p99 | Broker cores (range) |
|---|---|---|---|---|---|
| **After the flush** | **2 ms** | 5.1, 8.5 | 5.6, 9.5 | 15.4, 23.0 | 4.0 (3.7-4.2) |
| Before | 2 ms | 5.0, 8.5 | 3.7, 6.1 | 13.3, 18.9 | 4.0 (3.9-4.3) |
| After | 0 | 5.1, 8.5 | 5.5, 9.5 | 15.4, 22.0 | 4.5 (4.3-4.8) |
| After | 8 ms | 4.9, 8.1 | 9.7, 14.1 | 19.5, 27.6 | 3.5 (3.3-3.7) |

Surviving a power cut costs an acknowledgement 2 ms at the median and 3 to 4 ms at p99. It costs subscribers nothing, because
events travel once both copies hold them and only the acknowledgement waits for the disks. On a slower disk the price
rises with the time of a flush (`disk.md`).

A tick of 8 ms saves an eighth of the cores, but takes changes past their 25 ms.

## Wrong guess

That flushing without a pause would be the fastest safe choice. It is no faster, takes a tenth more processor time, and had
the worst single run (publish p99 15 ms, change p99 37 ms). Turns are already a millisecond apart and a flush takes time of its
own, so a 2 ms tick seldom holds one back for long.
