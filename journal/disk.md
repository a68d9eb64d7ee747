# How segment files are written

**Problem.** Every acknowledgement waits for a flush on two brokers, and in tests 80 brokers share one disk. A flush
that also has to change the file system's own records (a file's length, its extents) costs extra writes to the device.

**Method.** `bench/disk_flush`: each process writes and calls `fdatasync` every 5 ms for 3 s, about 110 MB/s in all.
The disk is virtual, with ext4 and no journal. Other work was running on the machine, and much more of it in the first
of the two rounds. Raw: `bench/results/disk_flush.txt`.

| Layout | 80 processes, p50 / p99 ms, round 1 | Round 2 | 9 processes, round 1 | Round 2 |
|---|---|---|---|---|
| Plain append | 6.30 / 14.5 (fell behind) | 2.60 / 9.6 | 0.47 / 0.92 | 0.32 / 0.85 |
| `fallocate` ahead | 4.87 / 11.4 (fell behind) | 1.28 / 4.5 | 0.48 / 0.90 | 0.35 / 0.64 |
| Zeros written ahead, 256 KiB at a time | 2.78 / 18.8 | 0.70 / 14.9 | 0.31 / 2.22 | 0.21 / 1.15 |
| The same with `O_DIRECT` | 0.91 / 17.2 | 0.56 / 14.1 | 0.19 / 1.19 | 0.26 / 1.24 |
| **Overwriting an old file** | 1.26 / 6.3 | 1.01 / 1.8 | 0.32 / 0.75 | 0.27 / 0.43 |
| The same with `O_DIRECT` | 0.76 / 2.2 | 0.50 / 1.2 | 0.26 / 0.64 | 0.25 / 0.73 |

**Choice.** A removed segment's file is renamed and overwritten by a later segment. Records are checksummed with their
segment's number, so old contents read as the end of the segment. Until there is a file to reuse, a new one is allocated
ahead in steps that double from 64 KiB to 4 MiB, so an idle broker stays small. At most six spare files are kept, each
for a minute.

- *Wrong guess:* that writing zeros ahead would give a new file the speed of an old one. It does at the median, and has
  the worst tail of all. The processes here all reach their next step together, which is hard on it, but brokers that
  share a feed would do much the same.
- `O_DIRECT` into old files is the fastest, by about half a millisecond with 80 processes and by nothing with 9. It was
  not taken because catching up reads recent segments from the event loop, and these must then be in the page cache. It
  is the next thing to try if flushes show in a profile; it would need those reads moved off the loop.

**A full disk.** The journal's removals wait behind its appends, since an append may be the snapshot that makes a
removal safe. A broker that cannot append can therefore free nothing. So each holds 4 MiB in a nameless file, gives that
and its spare files up on the first `ENOSPC`, and otherwise retries in order until there is room. Publishes are refused
long before, at `disk_reserve_bytes`. Any other failed write or flush ends the process, because the kernel may have
dropped the pages and a second `fdatasync` would report success.
