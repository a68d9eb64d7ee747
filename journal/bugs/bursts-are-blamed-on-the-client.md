# A session that read at once was ended for being behind

**How it showed.** In seed 132000564 of the simulator, a broker's disk gave read errors, and its replays fell behind the stream. Sessions whose clients read and confirmed everything
at once ended with `session_expired`. The time limit was 746 ms, and a client's backlog was limited to 695 bytes. It has not been shown with real processes.

**Cause.** A whole round counts against a client if its connection held an eighth of that backlog limit at any moment in it (`Retention::is_waiting_for_client`). One burst of the replay
does that, however soon it is read. If every round has such a burst, the broker's own slowness is charged to the client.

**Fix.** A backlog counts only if the connection has lately had one for most of the time. See [no-unsafe-modes](../no-unsafe-modes.md).

**Test.** `Retention.SparesAClientThatReadsEachBurstAtOnce`, and `ASteadilySlowReader.*` for the opposite mistake.

**Cost.** None.

**Found by** the simulator.
