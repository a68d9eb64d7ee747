# What a callback does when the window is full

**Status: stands.** A request that a callback makes is queued beyond the window. The client then holds its deliveries until the publisher has room, and goes on reading its answers.

## The problem

A callback cannot wait for room, since the answers that make room are read by the thread that it is on. So `publish()` returned `Queued::full` there, and left no other trace. A C++ program that published
16 kB for each of 4,000 small events saved 2,094 of them. The originals were confirmed, and both calls of `close()` succeeded. With events of equal size it lost nothing until a broker froze, and then over half.
C lost them in the same way. Java threw, which abandoned the session in a handler, and went unseen in a future's stage. Python was right, since it calls no code of the application on the client's thread.
The gateway and the commands ask for room first.

## The options

Queueing beyond the window is easy. The question is what bounds that queue, since a publisher's answers and a session's deliveries may share one connection.

| Option | Why or why not |
|---|---|
| Mark `publish()` as `[[nodiscard]]` | It tells the programmer, who then has nothing to do with the event but keep a queue without limit |
| Pause the connection, as `pause_reading()` does | The answers are behind the deliveries, so it never resumes |
| Read on, and keep the deliveries | A replay comes at the speed of the network, for as long as the stream is away |
| Leave the sessions, and open them again when there is room | Each time reloads their filters and sends a backlog again. They count as absent, and cannot save their progress |
| Move publishers to a connection of their own | A tenant at its quota of connections would wait for ever |
| **Read on, keep the deliveries, and ask the edge to stop** | Chosen. The edge already knows what to do with a connection that is full |

Only the last was built, but a broker of 0.3.0 ignores the request, and the client then drops the connection at 128 MiB. That shows roughly what leaving costs. A program republished a backlog of 400 MB,
with its tenant limited to 30 MB/s (one run each):

| Brokers | Saved | Time | Client's peak memory | Connections lost | Bytes on the network |
|---|--:|--:|--:|--:|--:|
| Ours | 25,000 of 25,000 | 12.5 s | 111 MiB | 0 | 1.2 GB |
| 0.3.0 | 25,000 of 25,000 | 12.4 s | 232 MiB | 6 | 2.0 GB |

## What was not obvious

- **A hold must stop within a frame.** One frame can have thousands of small events, and each can become a megabyte. The rest of a frame needs no state: it is delivered again, and the table of duplicates drops what has been handled.
- **Changes cannot hold anything back.** A change is answered only when the deliveries before it are confirmed. So changes just queue, up to 1 GiB beyond the window, where any request is dropped and the next `close()` fails.
  A snapshot's rows are given all at once, and have the same bound.
- **In C, `WEIR_FULL` from a channel's own `on_answer` is how a program paces a long feed,** since no call waits. That stays. Java has no call that tries, and so turns it off.
- **A client that says it is full is charged as one that does not read.** The first thought was to excuse it, but any tenant could then hold the streams back for ever. An outage of a stream is excused as it always was.
- **The first version saved no progress during a hold** if the publisher belonged to another client, since nothing made it look at the half-delivered frame again. `Holding.SavesHowFar...` found that.
- **Closing the publisher before the session lost events just as silently.** Its `close()` has returned by then, so the sessions of the client whose callback it was report the drop.

## Tests and cost

`Holding.*`, `Api.ACallback...`, `Api.ClosingFails...`, `BackPressure.*`, and `test_a_handler_may_publish_more_than_a_window_holds` for every library. The simulator's clients hold deliveries as one of its faults.

Each delivery tests one more flag. A client that holds frames wakes every millisecond, since the publisher may belong to another thread. A C++ loop that publishes from a callback until it is told `full` must now use `try_publish()`.
