# A shorter time-out after steady traffic

**Status: stands.**

**Problem.** A frozen broker should cost at most a second. At full load on 9 brokers it cost 1,297 and 1,298 ms, of which `heartbeat_timeout` was 700. The rest grows with
the time-out too, since all that was published meanwhile must be replayed.

| Option | Longest delay, ms | Verdict |
|---|--:|---|
| 700 ms for every link | 1,297, 1,298 | |
| 400 ms for every link, with a heartbeat of 90 | 915 | Idle brokers would do two thirds more work, and starved ones [have false takeovers](failure-detection.md#false-alarms) |
| The same, only where each broker has several cores | | Not built. Brokers on unlike machines would disagree, and cores that other programs use would count |
| 400 ms after 1.4 s with no pause of over 44 ms | 1,098, on a shared machine | Brokers noticed at 400, but most clients had paused in a burst, and waited for 700 |
| **The same, with pauses of up to 117 ms** | 855, 932 | Built. The second run had a burst during the replay |

The last two rows also have a quicker replay. With the long time-out, a build between them gave 1,049 on the shared machine.

The time-out is 700 ms because an idle peer may rightly say nothing for 300. One that was sending all the time has no such excuse, so 400 lets it stall for as long as an idle peer always could.
A broker that is short of processor time pauses now and then, and so keeps the long time-out. The price is that a broker's first stall, if it lasts between 400 and 700 ms, now causes a failover.

Traffic may also simply end. So a broker asks a peer for a heartbeat after one heartbeat of silence. A client need not, since its broker sends one within two heartbeats of its last write.
Clients of 0.1.0 wait 700 ms as before.
