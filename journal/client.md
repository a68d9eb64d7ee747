# The client library

**Status: partly replaced.** The client library asks several brokers at once when it fails over, drops duplicates by event
ID, and batches its requests. That stands, but [links.md](links.md#long-paths) replaced its connection time-outs. Later
sections here also revise earlier ones.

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

`tests/fuzz/client.cpp` found that an unused connection was closed only at some later turn, which a broker that named a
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

## Three passes over a frame

With a hundred processes on the machine, a client's tables are out of every cache by its next turn. Once a frame held many
events, `Inbox` could take 32 at a time and go through them three times: parse, look up, hand out, each pass prefetching for
the next. That is the idea that failed above, where it had only one event's sessions to overlap. It also made the late writes
to the table of repeats unnecessary: every cell is read again.

`bench/client`, ns a delivery, three alternating runs on a very busy machine (`bench/results/client-passes.txt`):

| Clients, sessions each, sessions an event | Before (df683c9) | After |
|---|---|---|
| 25, 75, 8 | 30-34 | 18 |
| 400, 75, 8 | 47-71 | 26-28 |
| 400, 75, 2 | 76-94 | 45-61 |
| 400, 75, 1 | 136-204 | 78-113 |
| 15,000, 1, 1 | 1,080-1,290 | 990-1,040 |

Under the full load it gained less, from 0.84 of a core to between 0.5 and 0.7, and the profile there is flat: what is left
is instructions, on cores shared with other threads. Publishing went from 56-58 ns to 62-65.

## Requests that wait for company

On a firm's connection a Confirm, which must not wait, is written every few milliseconds anyway. So on a busy link changes
wait up to 1.5 ms for one (`pace.h`). At full load on 80 brokers, subscribers' packets fell from 126,000 a second to 91,000,
about one for each that they receive (one run each). Events wait up to 0.2 ms in the same way. The load generator already
writes less often than that, so that half is not measured.

## A connection for each session

30,000 connections on 80 brokers, one 8 s run each on a busy machine. The brokers also changed between the runs.

| Events, changes a second | Worst second's p99, ms | Generator's cores: user, kernel | Brokers' cores in `send` |
|---|---|---|---|
| 50,000, 150,000, before | 148 | 2.9, 6.3 | 8.6 |
| 50,000, 150,000, after | 70 | 2.6, 6.7 | 9.0 |
| 50,000, 15,000, after | 46 | 2.3, 5.1 | 8.7 |

The cause is the number of packets, and not chiefly the changes'. A session gets 37 deliveries a second, so nearly each is
a packet of its own, at about 20 µs for both ends, and no pause that fits in 25 ms merges many. A tenth of the feed is
therefore over half of the machine, and its bursts are more than all of it. A saturated broker writes less often, so time
saved on a packet comes back as more packets and lower latency, not as fewer cores.

Two things were kept. The reactor fetches a client's state during the two turns before its own. And clients' sockets are
edge-triggered, which spares the kernel a second look at each: 3.6 µs to receive a packet instead of 3.9-4.1, in a throwaway
test with 1,500 connections. At first that applied to all the reactor's sockets, which stalled the STOMP gateway.

The bare acknowledgement of each packet costs the reader 1.5 cores. Turning `TCP_QUICKACK` off before each read removed
only a third of them in that test, because the timer then sends most, and saved 0.1-0.4 µs without counting the timer.
It was dropped.

## Waiting longer for a Confirm

With changes waiting up to 8 ms instead of 1.5, the whole machine sent 13% fewer packets at full load on 80 brokers, and a
fifth fewer in bursts. Changes were answered 4 ms later. Waiting longer only on a link with over 500 changes a second kept the
gain in bursts (one run each, in `bench/results/last-hop-exploring.txt`). The client now waits up to 6 ms on any busy link:
with [the rest of that round](hops.md), changes were answered sooner than before, not later.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

On a quiet connection a request is written at once. On a busy one it may linger so that others can share its packet: an event
at most 0.2 ms, once there are over 5,000 writes a second, and a change at most 6 ms, once there are over 125. A
program that waits for each answer before its next request is never kept waiting.

To drop repeats, the library keeps 8 bytes for each pair of a session and a publisher's name that it has seen, until its last session is gone.

| When | The library |
|---|---|
| A connection closes, or is silent for as long as the broker said (700 ms; on a long path, half of that and two round trips) | Asks another broker at once: those given, then those learned of. Time for which the process was itself paused does not count. |
| TCP has resent the client's own bytes in vain for a second (longer on a long path) | Treats the connection as closed. After any failure it pads its Hello and asks for a padded Welcome, also through a proxy, so a path that loses only large packets does not answer, and is avoided. |
| No broker knows yet where the publisher or session belongs, or the broker named is dead | Asks again every 15-25 ms for a second, then less often, down to about every 250 ms. It turns to another broker after 200 ms, and then every second. |
| Every known broker has failed | Tries them in turn, pausing for a third of the time for which it has been trying, up to a second. After 6 s it calls `on_unreachable`, and goes on trying. |
| A broker says nothing to a new connection | Asks another as well after 100 ms (500 ms for a new name), and takes whichever opens the channel first. It gives up on the connection after 8 s. |
| An Open, or an open channel's requests, get no answer for 2 s | Asks another broker as well, and moves only if one opens the channel. |
| Brokers still name one that does not answer, a second later (4 s if its host has accepted the connection) | Asks one broker after another, at least 500 ms apart, to [proxy](../src/protocol/client/README.md#forwarding) a connection to it, up to three at a time, and uses the first that works. After 6 s without one it calls `on_unreachable`, and goes on trying. |
| A connection is proxied | Tries the direct path every few seconds, and moves back once that has lasted for 3 s. |
| Redirects go on for more than three hops | Backs off, and starts again. |

Host names are looked up on threads of their own, so a slow name server delays only the first connection that a process makes to that
name. Later ones use the last address found, while it is looked up again. A broker may be given under any of its addresses: the library
knows it by the name in its Welcome.

### Windows, lingering and patience

A publisher sends at most 4 MiB ahead of its answers. An idle connection sends at once. On a busy one an event lingers to share a packet, for a fifth of the time that answers take (0.25 to 3 ms).
A change that is made while earlier ones are unanswered leaves with the next packet, when those are answered, or 14 ms after they left (200 ms if they are its own session's).

A new name is opened at the first server that answers, and brokers redirect it to where it belongs. A client also learns of a few neighbours of each broker. When a
connection closes, or is silent for 700 ms (400 after steady traffic), it asks the others at once. Unless it has a publisher there, each silence doubles its patience with that broker, up to eightfold and for a minute, so that clients
do not keep leaving one that is only busy. If its broker is alive but out of reach, it connects through another. After 6 s without
success it calls `on_unreachable`, and goes on trying. It does so too if every certificate has expired.

A standby's duplicates are answered by the library, which is sent the tenant's entitlement so that it refuses what the broker would. Changes that a callback queues beyond the window hold no deliveries back, since they are answered only after the deliveries before them.
