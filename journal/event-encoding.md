# How an event is encoded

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

The price is a fifth more bytes than the first option. If bytes between sites come to matter, a batch could send each
shape once, with no change to this format.
