# Replay from a time

**Problem.** A back-test needed a recorder that had been started beforehand, since events had no time and were trimmed once read.

| Question | Options | Chosen, and why |
|---|---|---|
| How is a time found? | A sparse index in the state machine; a binary search of the log | The search. It reads about 27 entries of a day's log, and adds nothing to snapshots. The same search finds an ID, and what `keep` no longer covers |
| How do several filters all apply to the past? | A request to start, after the subscribes; one batch | One batch, whose size the Open gives. With a separate request, events would flow before it, and a process that died in between would leave a session that had silently skipped the past |
| How does the session go back? | A new state of catching up; opening it again | It is opened again. Its record then looks like that of any session that has been away |
| How is it known that nothing was trimmed? | Log the time of the last trimmed entry; keep one older entry | One older entry is kept |
| What keeps the events during a slow replay? | Nothing; a low watermark that can fall | It can fall. Each report has its group's own offset, and the later one wins. The primary holds a start for 14 s, until such a report can have come |

**Two first guesses were wrong.**

- A start was allowed whenever its events happened to be there, even beyond `keep`. Each attempt then held the log back, so a loop of attempts kept it from ever being trimmed. A start older than `keep` is now always refused.
- The client dropped every event older than the start, since a stream begins at a whole entry. In `weir_sim --keys --seed 86` a broker came back from a power cut with its clock at 1970, and the session dropped live events for good. It now drops only those of
  the second before the start. That was not enough, since a clock that was 20 s slow passed through that second again, in 3 seeds of 4,000. So it drops nothing of a publisher after its first event in time, and nothing once it has caught up.

**One seed of those 4,000 still fails.** In it a replay is refused with `data_lost` four seconds after a disk was full. `keep` gives way to a full disk, which the checker `answers` does not allow for. That is the likely cause, and is not proved.
