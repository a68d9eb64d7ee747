# How segment files are written

**Status: stands.** Log segments overwrite old files, and the event loop flushes them with direct writes through Linux AIO.
[hops.md](hops.md#what-only-a-longer-run-showed) raised the number of spare files.

**Now.** The event loop hands the kernel one direct, synchronous write (Linux AIO) and collects it in a later turn. The first
part below chose the files' layout; [the second](#taking-the-thread-out-of-a-flush) chose the way of writing.

## Layout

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
ahead: whole if the broker is busy, and otherwise in steps of 256 KiB to 1 MiB, so that an idle one stays small. Spare files are kept for a minute.
They are now [erased first](bugs/last-entry-taken-for-a-torn-write.md), which gives up some of this gain.

- *Wrong guess:* that six spares were enough. [They were not](hops.md#what-only-a-longer-run-showed).
- *Wrong guess:* that writing zeros ahead would give a new file the speed of an old one. It does at the median, and has
  the worst tail of all. The processes here all reach their next step together, which is hard on it, but brokers that
  share a feed would do much the same.
- `O_DIRECT` into old files is the fastest, by about half a millisecond with 80 processes and by nothing with 9. It was
  not taken at first, because catching up read recent segments through the page cache.

**A full disk.** The journal's removals wait behind its appends, since an append may be the snapshot that makes a
removal safe. A broker that cannot append can therefore free nothing. So each holds 4 MiB in a nameless file, gives that
and its spare files up on the first `ENOSPC`, and otherwise retries in order until there is room. Publishes are refused
long before, at `disk_reserve_bytes`. Any other failed write or flush ends the process, because the kernel may have
dropped the pages and a second attempt would report success.

## Taking the thread out of a flush

**Problem.** Once deliveries had to wait for one disk, a profile of 80 brokers at full load showed 3.4 of 32 cores in flushing.
Most of that was waking: the thread slept for its order, for the data, for the inode and for the device's cache, and then woke the loop.
On a virtual machine, waking another processor is dear.

All figures here come from a shared machine with a load average of 45 to 100, and from single runs unless a range is given. The disk has
one queue, and ext4 without a journal, which writes the inode at each flush just for its time stamp. Raw: `bench/results/disk_submit.txt`.

**Ways compared** (`bench/disk_flush`, second half): 80 loops that turn every millisecond and flush 7,000 bytes every fourth turn. CPU
includes the kernel's workers, less the cost of a loop that writes nothing.

| Way | CPU a flush, µs: new file | Old file | p50 / p99 ms: new file | Old file |
|---|---|---|---|---|
| Thread, page cache, `fdatasync` (as it was) | 258 | 250 | 2.56 / 6.8 | 1.62 / 8.0 |
| Thread, `O_DIRECT` | 238 | 223 | 0.97 / 4.5 | 0.61 / 4.8 |
| The same, padded to 512 bytes | | 221 | | 0.70 / 5.1 |
| The same, but syncing another inode, to skip ours | | 178 | | 0.37 / 3.7 |
| io_uring, loop woken by each flush | 90 | 74 | 0.52 / 4.4 | 0.29 / 5.2 |
| AIO, loop woken by each flush | 83 | 68 | 0.48 / 3.7 | 0.32 / 6.9 |
| io_uring, collected at the next turn | 85-111 | | | |
| **AIO, collected at the next turn** | **30-53** | 27 | | |

io_uring costs twice what AIO does, presumably because it hands to a thread any write that must change the time stamp. Syncing
another inode rests on nothing that is promised. Old files are hardly better than new ones any more, so none are prepared ahead:
that would double the bytes written.

**In the whole system**, 80 brokers on fresh folders, in the first 8 s of full load. A flush is timed by the loop, so it includes the
wait for a turn.

| | Flushes a second | Cores (thread, submitting, workers, interrupts) | µs each | Over 2 ms | Over 4 ms | Over 8 ms | Delivery p50 |
|---|---|---|---|---|---|---|---|
| Before (b3c6ef5) | about 20,000 | 3.4 | 170 | 83% | 27% | 4.5% | 14.6 ms |
| AIO (ffa9586) | about 25,000 | 1.6 | 65 | 42% | 6.8% | 1.1% | 10.5 ms |
| Fewer extents, rarer tending (df683c9; traced, which adds 0.1 core) | 25,000 | 1.6 | 63 | 40% | 8.0% | 1.2% | 10.2 ms |

The aim was a third of the processor time. Each flush costs a little more than a third, and quicker flushes come oftener, so the
total only halved. What is left is nearly all the kernel's, in three requests to the device for each flush; `flush_tick` sets how many
flushes there are. With 9 brokers the two ways differ little: p99 of the write 4.8 ms, against 6.4 on the thread.

**The tail.** Traced in the kernel, a write takes 0.5-0.9 ms at the median and 3.3-4.8 at p99, the same in every half second, though
the device answers each request in 0.1 ms. All writes are finished by kernel workers that are bound to the processor that takes the disk's
interrupts. At 80 brokers they fill half of it, so one such disk will top out at 40-50,000 flushes a second. A program that computes there without
pause holds them up until the next tick, 4 ms. In a run of 9 brokers, 246 waits of over 2.5 ms were behind compilers and
simulations, and one was behind a broker. Beside such neighbours a lone writer takes 4.0 ms by AIO and 0.4 ms on a thread, which is
free to move; hence `flush_on_thread`. The tail on a quiet machine has not been measured.

**No padding.** A flush rewrites the last, partly filled block with the same bytes and more, just as the page cache did. Padding would have to be to
4 KiB, since ext4 makes a smaller direct write wait, and would cost a quiet broker 4 KiB for each small record. So the format is unchanged.
`power_cut_test.cpp` checks ext4 and xfs on loop devices.

**When AIO is not asynchronous**, as with `data=journal`, the loop notices that it slept and uses the thread for a hundred times as long.
The thread also takes the first write of each segment, allocations, removals, writes of over 1 MiB, and a full disk: 0.3% of flushes.

**Reading.** The device takes its bytes from a ring of pages, which keeps the last 32 MiB for replays. For anything older a replay calls
`Disk::fetch`, and comes back in a later turn if a thread has not yet brought that part into the page cache; the thread stays 4 MiB ahead.
By `build/bench/disk/disk_loop_waits`, the first reader of 192 MB gets 700-1,000 MB/s and later ones 2,300-2,900, and no call took over
0.14 ms. The first reader used to find it all cached, so on a slow disk a replay from further back than 32 MiB is slower than it was.

### What AIO did to failover

*Wrong guess:* that it had nothing to do with it. Linux takes a killed process's memory down before it closes its sockets, and an AIO
context makes that take 55-105 ms instead of 1. The longest delay after a SIGKILL rose from 390 and 398 ms to 495 and 473, against a limit of
500. io_uring has no such wait, but costs more on every flush. So an idle process shares the broker's memory and outlives it, and the wait
falls to that one (`src/runtime/os/exit_helper.h`): 347 and 286 ms, beside 258 and 286 without AIO. It holds the folder's lock meanwhile, so that no
successor reads a segment while a write is still under way.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

The `data` folder holds numbered segment files, `0000000000000007.segment`, and `.spare` files that wait a minute to be
reused (at most 64, never more than a quarter as much as is left for events, and none that a large record has made over twice a segment's size). Together they are the **journal**, one write-ahead log for all of the broker's logs.

History that a new holder fetches lies in the journal newest first, among the entries that arrive meanwhile. Trimming its oldest part
therefore leaves gaps in segments that are still needed. Once a broker has used half of its [room for events](../docs/deploying.md#retention),
it empties each segment of which a quarter or more is such gaps, by writing the remaining entries again at the end of the journal. It does that for two
segments at a time, and removes each when the copies are on disk. A restart that finds an entry twice keeps one.
The copies take at most half of what is free, so keep `disk_reserve_bytes` above three times `segment_bytes`, or more sessions may be ended than is necessary.
`weir_journal_rewritten_bytes_total` counts the copies.

Segments are written past the kernel's cache (`O_DIRECT` and `O_DSYNC`, through Linux AIO), or by a thread where the file system
or a container does not allow that. A busy broker's segment is given its whole size at once; a quiet one's grows by at most 1 MiB
at a time. With less than four segments of room for events, a file grows only by what is written. The last 32 MiB written are kept in memory for replays, and a thread prefetches older bytes for them. Beside each broker
runs an idle `weir-exit` process, which [shortens failover](disk.md#what-aio-did-to-failover). It shares the
broker's memory, so `ps` shows that memory twice.

**What is assumed of the device.** What it reports as flushed is durable, and a write that a power cut interrupts leaves each sector
either old or new. That matters because a flush writes the last, partly filled 4 KiB block again, and the block may hold records
that were acknowledged. Those bytes are the same in the old block and the new, so they survive any mixture of the two. A device that can instead ruin the sector
being written may lose them: the checksums show it, and that copy is repaired from the other like any damaged disk. The tests
imitate power cuts with copies of loop devices; no real device's power has been cut.

### Damage and read errors

**An I/O error says nothing about what the disk holds.** A broker that cannot list its folder, or read its label or a segment, as it
starts changes nothing. It tries ten times in five seconds, and then exits and names the error. If the error never passes, as with a bad
sector, copy what can be read of that file over it (`dd conv=noerror,sync`), and the rest is repaired as damage.

**A bad record costs only itself.** At start the broker searches on for the next intact record. Entries that follow a hole cannot be
applied, but they are kept, and other brokers may fetch them. When both holders have restarted, each fills its holes from the other
before they compare their copies, so damage in different places loses nothing. A hole that nobody can fill is a torn write if no record
says that its entry was saved, and the log goes on from before it. Otherwise the log waits. Normally later entries say what was saved. When a log falls
idle, each holder writes a record of kind 6 for that purpose, within three heartbeats, unless its disk is exhausted.

**Until then, the bad record itself is the evidence.** An interrupted write leaves each sector old or new. So a bad entry was written whole, and damaged
later, if flipping one bit makes it pass its checksum (any bit is tried in a record of up to 4 KiB). The same holds if its first and last bytes are in place and
none of its sectors is blank, in a file that had no old contents. That shows only while the segment is well short of full, since
later the new records may have covered the last of the old. If both holders find such an entry beyond the head, or one does and the other's
disk is lost, the entry may have been acknowledged, and the log waits. Any other bad entry passes for a torn write. The log then goes on, and
its new primary logs `unfinished_entry_dropped` if enough is left to tell which log the entry belonged to.

**A running broker checks its own files.** It lists its folder once a second, and reads the whole journal back from the device at up
to 8 MiB a second, with ten seconds between passes. So a missing file is found in a second or two, and a flipped bit within two minutes for
each GiB that the broker keeps. A segment is *damaged* if it is missing or cut short, has a record that fails its checksum, or fails to be
read (five times by this check, or once for a reader). The broker then logs `journal_damaged`, and writes all that it still needs of that
segment again: snapshots from memory, entries from the segment where they can be read, and the others from another copy. The
segment is removed when that is on disk. Until then `weir status` exits 1 and calls those copies incomplete, and a reader of an unreadable entry waits.
If no copy has the entry, [an operator can give it up](../docs/promises.md). An entry whose only note is `EventsLost` then takes its place.

### Snapshots and the ends of epochs

**A session group's entry** is a run of notes that take effect together: a session claimed, an offset vector reached, a filter put or
removed, a change refused, a session ended or erased ([`session_log.proto`](../src/protocol/schema/session_log.proto)). Filters are stored as their selectors' text.
A snapshot is the notes that would rebuild the state. It is written a few sessions at a time, with the entries that arrive
meanwhile in between. Each such part is a record, and they count only once an end follows. Its body is three varints: the first
part's segment and byte offset, and the number of parts. The end waits while the log has unflushed entries in an earlier segment, which a
power cut could lose while keeping the snapshot.

A broker that is short of disk space also replaces a snapshot that has become more than twice the size of its state.

A new backup is sent a snapshot in the same form, in slices of `chunk_bytes`, and no faster than its disk takes them.

A record of kind 6 normally says how far a log is trimmed.

**With a body, it lists where a stream's epochs ended**, as varints, and `offset` is the saved entry to which they lead. Only an epoch's first entry says where the one before
ended, and the placement repeats that for the latest 64. So a copy with 32 untrimmed epochs or more writes this list every 16 epochs, and after each snapshot.
