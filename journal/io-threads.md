# Sockets and TLS on other threads

**Status: partly replaced.** The threads are gone: see [sockets-on-workers.md](sockets-on-workers.md).

## The problem

At 47954efc the event loop did every read, all decryption and most writes. A `SocketWriter` thread took a round of writes when there were 12 or
more. With TLS on 9 brokers, sockets and TLS took about one of the loops' 6.8 cores, and the loops were full in every burst. Once matching
had moved to workers and turns had become shorter, I/O was the largest thing left on the loop: 3 to 4.5 cores in all.

## The design

A `SocketSet` owns some sockets, their TLS state and an epoll set. It takes `Command`s and gives `Report`s, each of which moves a buffer.
`TcpNetwork` keeps only what the core sees. An `IoAgent` runs one set, and **either the loop or the agent's own thread may call its one `step()`**, so
one thread and many are the same code, and the work can move while connections stay open. The unit tests run in three modes: on the loop, on
threads, and moving every few hundred microseconds.

- Input is bounded by credit, as in HTTP/2: the loop says up to which byte a socket may be read. A paused or unauthenticated connection gets no
  more. Partial frames count, or a paused client could still have made the broker hold a whole frame of megabytes.
- The set cuts input at the last whole frame, so the loop never joins buffers.
- `Network::share` splices a worker's bytes into the output. The set copies them at once, so that a stalled client cannot pin a whole round's memory.
- Peers and clients have separate sets, so that a heartbeat never waits behind 5,000 writes. The loop still makes every heartbeat.

## Measurements

Tidewater on 9 brokers with TLS, on 32 quiet virtual cores (EPYC with AVX2). One run of 6 s for each row, so differences under a fifth mean
little. Times are in ms. *Queueing* is the cores' worth of time that brokers' threads waited for a processor. The generator took 7.4 to 8.7 cores more.

| Where the I/O runs | p50 | p99 | Cores (loop, I/O, workers) | Busiest loop | Queueing |
|---|--:|--:|---|--:|--:|
| One thread for everything | 14.1 | 96 | 9.0 | 1.00 | 0 |
| On the loop, with workers | 10.0 | 54 | 12.8 (8.7, 0, 4.0) | 0.98 | 2 |
| Peers on one thread, clients on two | 12.5 | 72 | 16.0 (4.2, 7.9, 3.8) | 0.48 | 17 |
| Peers on the loop, clients on one thread that polls half as often, and is given half the writes | 10.0 | 53 | 14.2 (6.7, 3.6, 3.9) | 0.76 | 4.5 |

Three brokers cannot do without the threads: their loops are 90% busy with no I/O at all, beside 3.8 to 4.7 cores of it.

Nearly idle, on a shared machine, always using threads took 1.8 cores against 1.2 to 1.5, and 33,000 wake-ups a second against 10,000 to 17,000.

**So the loop keeps the work while it is light.** Clients move to threads at 60% of a core, and peers at 80%, since an event crosses four
links between brokers and only two with clients. The runs below had peers at twice the clients' figure, which at 60% no loop can reach.

The threshold was 25% at first. Single runs of 8 s show that 60% saves nine brokers about two cores, and no clear change in latency:

| `io_offload_percent` | 9 brokers: p50, p99, worst second, cores | 3 brokers |
|---|---|---|
| 25 | 11.5, 65, 84, 15.3 | 13.8, 76, 92, 11.7 |
| 60 | 10.8, 68, 82, 13.3 | 14.1, 68, 80, 11.1 |
| 60, with [closer fences and flushes](linger.md) | 12.5, 76, 92, 13.6 | |
| 60, with closer fences and `linger` 500 µs | 13.6, 56, 70, 11.4 | |

The last row is best under load, but a longer `linger` slows an idle cluster's changes. With the third row's defaults, killing a broker delayed an event by at most 1.7 s.

## Wrong guesses

- **That threads would be nearly free.** Waking a thread costs the waker 11 µs here, and the wakee starts 15 to 50 µs later, often on the waker's own
  processor. Worse, a loop that is relieved takes more turns and so makes more and smaller writes. A full loop had been batching by itself.
- **That the first figures were the design's fault.** They were p99 1,900 with threads against 123 without. The loops were queueing behind compilers,
  whose idle priority counts only inside their own autogroup. Threads that sleep lose their processor, and one that never sleeps keeps it. Read the second
  field of `/proc/PID/task/*/schedstat` before believing any comparison of threads.
- **That a busy relay among 80 brokers would gain from one I/O thread.** The p99 went from 201 to 967. The machine had no core to spare, and time spent
  queueing made light I/O look heavy. A broker whose share is one core starts no I/O thread.
- **That short scheduler slices would help** (`sched_setattr`, 400 µs). The p99 was 70 against 72, and 58 against 53.

## What is left

With 30,000 connections a write costs 16 µs, three fifths of it in the kernel, and no function has over 5% of it: it is cache misses throughout. Brokers and
generator then need 27 to 29 cores, and fall seconds behind on one machine. On 9 brokers, copying on the I/O threads is 3 to 4% of all the brokers' time.
