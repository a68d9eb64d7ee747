# Replay from a time

**Problem.** A back-test needed a recorder that had been started beforehand, since events had no time and were trimmed once read.

| Question | Options | Chosen, and why |
|---|---|---|
| How is a time found? | A sparse index in the state machine; a binary search of the log | The search. It reads about 27 entries of a day's log, and adds nothing to snapshots. The same search finds an ID, and what `keep` no longer covers |
| How do several filters all apply to the past? | A request to start, after the subscribes; one batch | One batch, whose size the Open gives. With a separate request, events would flow before it, and a process that died in between would leave a session that had silently skipped the past |
| How does the session go back? | A new state of catching up; opening it again | It is opened again. Its record then looks like that of any session that has been away |
| How is it known that nothing was trimmed? | Log the time of the last trimmed entry; keep one older entry; give each entry the time of the event before it | The last. See below |
| What keeps the events during a slow replay? | Nothing; a low watermark that can fall | It can fall. Each report has its group's own offset, and the later one wins. The primary holds a start for 14 s, until such a report can have come |

**Two first guesses were wrong.**

- A start was allowed whenever its events happened to be there, even beyond `keep`. Each attempt then held the log back, so a loop of attempts kept it from ever being trimmed. A start older than `keep` is now always refused.
- The client dropped every event older than the start, since a stream begins at a whole entry. In `weir_sim --keys --seed 86` a broker came back from a power cut with its clock at 1970, and the session dropped live events for good. It now drops only those of
  the second before the start. That was not enough, since a clock that was 20 s slow passed through that second again, in 3 seeds of 4,000. So it drops nothing of a publisher after its first event in time, and nothing once it has caught up.

## Kept starts that were refused

At first one older entry was kept as proof that no later one had been trimmed. `weir_sim --keys --seed 2527` then had a kept start refused. A full disk and a new primary's backfill were both suspected, wrongly.
The stream had trimmed two entries that had no events, before its first event, so no older event existed to be kept. Each primary covered that case from its own memory, which a failover lost.
Turning `keep` on, and `weir recover --empty`, left a stream in the same state.

Now each entry's stamp has the time of the event before it, for 10 bytes. The first entry that is late enough proves by itself that none is missing, whoever leads and however the log was trimmed.
Logging the time at each trim would have needed a read of the disk and an entry for each trim, even with `keep` off. A recovery that loses the stream's state puts its own time in the placement, and that stands for the lost events'.

## A replay delayed the live sessions of its edge

In `bench/keys`, a bystander waited up to 134 ms while one session replayed a million events in 254 ms. A replay group read seven chunks at a time, to keep the workers busy. Its credits to streams on the same broker
then made the turn come round up to four times. A live event waits for several such turns.

| A group of one session | The replay | The bystander's longest delay |
|---|---|---|
| As any other | 254 ms | 134 ms |
| Has a budget of one chunk (on a busier machine, where the first row gave 119 and 129 ms) | 250, 270 ms | 45, 90 ms |
| Also reads half a chunk at a time, and spends its budget once in a turn | 278 to 329 ms | 26, 26, 36 ms |

That is still six times the live feed of 500,000 a second.
