# How an event is encoded

**Status: stands.** An event is its attribute names followed by eight-byte values, and a batch leaves out names that repeat.
[stomp.md](stomp.md#headers) later allowed two values under one name.

An event is validated once and read at three brokers, by up to three indexes in each. Nobody declares a schema, so it
must describe itself.

| Option | Bytes for a Tidewater event | To find a value |
|---|---|---|
| Name, type and value in turn, with varints | about 80 | Walk it, and look each name up |
| Names interned to numbers for each link | about 55 | Quick, but every hop must translate, and the log needs a dictionary that survives failover |
| **Names first, then eight-byte cells** | 98 | Compare the names with the last event's, then one load for each value |

Only the third was built; the other sizes are counted, not measured. It was chosen because the same bytes then serve
the publisher, the log, every link and the subscriber, and because a string of up to seven bytes is its own hash key as
it lies in the cell. That needs one encoding for each string, which validation enforces. Validating a Tidewater event
takes 25 to 35 ns on a quiet core (`validate_ns` in `bench/results/index.jsonl`).

The price is a fifth more bytes than the first option.

## Leaving out what repeats

With its ID and position a Tidewater event took 128 bytes on a link, and at 80 brokers 1.7 GB/s went to edges and clients.
Now a batch, or a frame to a client, leaves out the shape and the publisher's name where they are those of the event before
(`src/protocol/delta_encoding.h`). No state outlives the frame, so nothing has to survive a failover, and logs and readers still see
whole events. A feed that never repeats a shape gains nothing and loses nothing.

| At full load on 80 brokers, single runs on a busy machine | Before | After |
|---|--:|--:|
| Between sites, MB/s | 66 | 38 |
| Relays to edges | 805 | 475 |
| Edges to clients | 899 | 541 |
| Brokers' cores in `sendto` and `recvfrom` | 6.3 | 4.6 |

Abridging and making whole again take about 0.6 of a core in all. A first version built each record on the stack and copied
it, and two fifths of its time went on that one copy, stalled behind the stores that had just been made.

## Checking a batch as it arrives

A batch is made whole at the next beat, when its stream's cursor has moved on, so a flaw found then could only lose events. It is
therefore walked once on arrival, and a malformed one costs its link. In one profile of 9 brokers at full load, on a busy machine,
that walk took 0.04 of 6.2 cores (the profile was not kept).
