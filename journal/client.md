# The client library

## Finding a broker: several Opens at once

A failover must cost under 500 ms after a crash and under 1.5 s after silence, and the 700 ms to notice silence is
already spent. The obvious client follows a Redirect and waits. But just after a broker goes silent its peers still name
it, so that client sits out a dial time-out (500 ms, and growing) at a broker that will never answer. Shorter time-outs
would drop brokers that are merely swamped by 30,000 reconnections, or busy recovering a session group.

So an Open is never given up because it is slow. The client asks elsewhere as well, and the first Opened wins
(`finder.cpp`). One rule then covers a silent target, a broker cut off from its peers, and a primary that has been
replaced without knowing it. The cost falls on brokers: one instance's Opens can arrive in any order, so a displaced
channel must be told. This is reasoned and tested against scripted brokers; only this design was built.

A new name is the exception. The first broker to hear it takes it on, so hedging after 100 ms would scatter sessions
across brokers, or sites, whenever the preferred one was busy.

## Silence is counted in looks

A process that was stopped for a minute must not blame its broker. Subtracting how late a turn was does not work: the
turn was due at the very deadline, so the deadline has still been reached. Instead the client looks four times, each
look timed from the one before, and the shell reads the socket before each. Any pause costs one look at most.

## Dropping repeats

The table has a row for each publisher and a column for each session, so that a frame needs one look-up by name. The aim
was 20 ns a delivery. `bench/client` measured, in ns a delivery and without the kernel, on a busy shared machine (raw
runs in `bench/results/client.txt`):

| Clients in the thread, sessions each, sessions a frame | Kept (5 runs) | Read the list and prefetch first (2) | Check only after a reopening (2) |
|---|---|---|---|
| 25, 75, 8 | 23-43 | 41-42 | 22-39 |
| 25, 75, 2 | 32-35 | 67-78 | 31-61 |
| 400, 75, 8 | 45-76 | 59-81 | 37-106 |
| 400, 75, 1 | 265-327 | 335-383 | 256-359 |
| 15,000, 1, 1 | 890-1,120 | 1,060-1,440 | 1,190-1,660 |

The aim is nearly met while a thread's clients fit in cache, and missed by far when they do not: perf put two thirds of
the time in the delivery loop on the loads of the session and of its table entry. The guess that prefetching would hide
those was not borne out, and skipping the check showed no gain above the noise while removing a safeguard. Both are in
`experiments/`. A load generator does better to spread its clients over threads. Publishing costs about 60 ns an event,
and a client with one session that has heard 48 publishers takes 8.8 kB of heap, not counting its socket.

## Numbers in JSON

Boost.JSON 1.81 has no correctly rounded mode, and an event on a filter's bound must stay on it. `weir pub` uses its
parser for the structure and `std::from_chars` for each number.

## What the fuzzer and a crowd found

`fuzz/client.cpp` found that an unused connection was closed only at some later turn, which a broker that named a
long silence could put off. Its closing time now counts as a deadline.

15,000 clients on one loop, each with a real connection to a stand-in broker, connected in 1.5 and 1.9 s (two runs, busy
machine), took 59 MB, and lost no connection when the process stalled for 2 s. But reading a heartbeat on each every
150 ms took about 0.9 of a core, mostly in the kernel: an idle connection is not free.

## A cheaper delivery

All figures from here on are single runs on a machine that other work kept fully busy. The load was `weir bench --scale
0.33 --fanout 70 --seed 1` on 27 brokers: 4.1M deliveries a second.

Half of the time in `Inbox::deliver` was the load of a session's cell in the table of repeats, and a quarter the load of
the session. Keeping one number for a connection instead of one for each session would be wrong: held and replayed
events reach one session after later ones have reached its neighbours. So the table is as exact as before, but is not
read for an event above all in its row, and is written a few deliveries after a prefetch. What a delivery needs of a
session lies in a dense array. The reactor also gives one turn, and so one write, to a client that both reads and sends.
The generator times deliveries by the batch, which can only overstate, and with many threads looks at its sockets once a
millisecond.

| | Generator's cores | In `Inbox::deliver` | Delivery p50, ms |
|---|---|---|---|
| Before (3 runs) | 4.33, 4.27, 3.85 | 16-17% | 5.4-5.9 |
| After | 3.19 | 9% | 6.5 |
| After, with `--quantum-us 2000` | 2.81 | 9% | 6.7 |

The aim was a half, and was missed. Two fifths of what is left is the kernel, and the rest is spread over cache misses
in the checks, none above a tenth. The changes were not measured one by one.

## When no broker answers

Cores that the generator used for 30,000 sessions after all 9 brokers were killed, its own work included:

| | First 2 s | From then on |
|---|---|---|
| 400 connections, before | 7.8 | 3.3-3.4 |
| 400 connections, after | 0.8 | 0.6 |
| 30,000 connections, before | 14.3 | 3.9-5.0 |
| 30,000 connections, after | 5.6 | 2.6-2.8 |

Each channel used to draw its own pause, and so dialled on its own. Now a client's channels share one. While every known
broker has failed, the pause is a third of the time gone by, up to a second. The price: if only one broker of a dozen
returns after a long outage, a client may take a dozen seconds to find it.

With all 27 brokers frozen for 3 s under 30,000 connections and a light load, clients dialled another every 100 ms, used
9.5 cores, and were back to normal about 7 s after the thaw. With the wait doubling for each silent broker it was 6.6
cores and about 4 s. Nothing was lost or repeated in either run.
