# The limits of settings

**Status: stands.** Every numeric setting has a range that the code can hold, and a value outside it is refused.

`segment_bytes=8GiB` was accepted, although a restart read only 2 GiB of a segment and places within one are 32 bits. Sizes could be
anything up to 10^15, and times anything up to 10,000 hours. Each use of each setting was read, to find what the code can hold.

| Setting | Range | What bounds it |
|---|---|---|
| `segment_bytes` | 1 KiB to 1 GiB | 32-bit offsets, with room for a last record as large as a frame |
| `chunk_bytes` | 1 KiB to 4 MiB | A 64 MiB frame may hold a few chunks and then one entry, which can be 13 MiB |
| `unsaved_bytes` | 1 KiB to 1 GiB | A judgement: all of it may be sent in one turn to a partner that reconnects |
| `edge_backlog_bytes` | 1 MiB or more | A firm that holds twice this is cut off, counting an event that has partly arrived. The first choice, 4 MiB, was more than needed |
| Other budgets of memory | up to 1 TiB | Only the arithmetic: they are multiplied by at most 8 |
| `heartbeat` | 1 ms to 1 s | Links close 5 s after they were last said to be wanted, and idle brokers skip every other heartbeat |
| `silence` | up to 10 min | A judgement; it reaches clients as 32 bits of milliseconds. At least twice `heartbeat`, and four times `turn_pace_us` and `client_pace_us`, which delay heartbeats |
| `settle` | 10 ms to 1 h | With zero, a failing disk would have no probation |
| The ticks and paces | 0 to 1 s | A judgement: every event waits for them |
| `session_limit` | at least twice `checkpoint` | A healthy session's cursor is a checkpoint behind |
| Brokers and sites | 5,000 and 64, and 1 MiB of roster | The roster is one value in etcd. `weir plan` used to accept 65 sites, which every broker then refused |
| Streams times groups | 2^22 | One frame of floors |
| `weir up --lanes` | up to 64 | A set of lanes is one word. It used to take 1,024 |

Firms' quotas were already limited to 10^9 by both the command and the broker, and that is safe to multiply by a second in nanoseconds.
The lower end was not safe: at one byte a second, about 2,300 frames of 4 MiB would overflow the clock of a firm's debt, and so clear
it. Debt now stops at 10,000 hours. The client's windows need no range: zero counts as one, and the protocol's own limit on what is
unanswered applies whatever they are. Brokers that join later are not counted against the limits on a cluster's size.

**Keeping it so.** A test used to count the names in the table of settings. Now the table is a constant, an entry for a number cannot be
written without both ends of its range, and a `static_assert` compares its length with the number of fields. The journal also asserts
that no record ends beyond 32 bits, and loads a segment 4 MiB at a time, as far as 4 GiB, where it used to take one whole into memory.

**Tested.** `TheLargestSegment` fills a real 1 GiB segment and reads it back after a restart, in 4 s. `tests/end_to_end/settings_test.py` takes the
ranges from the program's own complaints, and runs a cluster through a kill of every broker with the sizes and paces all at their least, and
again all at their greatest. The least `heartbeat` and `silence` are not run, since no loaded machine could keep to them.
