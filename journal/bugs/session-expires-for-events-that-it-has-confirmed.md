# A session expired for events that it had confirmed

**How it showed.** A worker ran each second, took 10 small events with `weir sub --count` or over STOMP, and closed cleanly. It was never 2 s behind, and yet got `session_expired` under `--max-lag 10`.
So did one long process that confirmed each event 7 s late.

**Cause.** What a client confirms between two checkpoints is stored only in its bookmark, and lag is judged by the offsets. A replay had a checkpoint for each 32 KiB and at its end, and the worker reached neither.
A live session had no routine checkpoint while one was unconfirmed, so its offsets were up to twice as old as its delay.

**Fix.** If the session has a bookmark, its replay also has a checkpoint whenever the events' times have moved on by half a second, or by a sixteenth of their age if that is more.
No checkpoint passes a conflation queue, so the edge keeps what the bookmark covers out of that.
A client that is late to confirm gets further ones, at every second round or a sixteenth of its delay.

Taking a new bookmark for progress was rejected, since a client could then keep events for ever. So was doing this for every session: after a restart, thousands of connections would each get some for every stream.

With several streams it also needs [the oldest events first](replay-starves-a-stream.md).

**Test.** `BriefProcesses.*` and `CheckpointsTest.AClientThatConfirmsLateIsStillSentSome...`.

**Cost.** Up to about 170 more checkpoints for each stream in the replay of a day, and as many for a client that confirms nothing for a day.

**Found by** an independent test of the clients.
