# The audit starves the referee's cluster

**Found by** CI, on 34ea6119. The fault is in `.ci/run`, and not in the product.

**How it showed.** `referee_faults` failed with "not healthy within 60 s" after its first fault, an emptied disk. Nothing was lost, repeated or out of order. The cluster took 35 s to reach
that fault, where it takes 6, a delivery waited 34 s, and `referee_calm` took 176 s beside it. The run's folder was not kept, so the cause rests on the runs below.

**Cause.** Both referees shared 16 cores with the audit. That has grown to seven clusters, whose brokers, etcd members and drivers used 16.4 cores when measured. The kernel shares
processor time between sessions, and most of the audit's brokers have one each, while all that `weir up` starts has one in all. So the referee's brokers got least.

| Beside the referee, seed 1 | First fault at | Healed after | Longest delay | Deliveries for each event |
|---|---|---|---|---|
| A build, on five cores | 6.1 s | 3.0 s | 0.07 s | 3.7 |
| 21 GB being written, on five cores | 8.8 s | 3.0 s | 0.4 s | 3.7 |
| The audit and the other referee, on 16 cores | 7.4 s | 12.2 s | 1.0 s | 3.8 |
| 14 busy loops, each a session, on five cores | 11.2 s | 14.6 s | 2.8 s | 4.4 |
| 24 such loops, which end at second 85 | 22.1 s | at second 85.9 | 59 s | 11.4 |
| The failure in CI | 35.1 s | not in 60 s | 34 s | 8.5 |

The fifth row has the failure's marks, and `weir status` named brokers that did not answer at all. That cluster was healthy a second after the loops ended, with nothing lost, so the overload does not feed itself.

**Wrong guesses.** That the sanitizers' builds stalled the disk: no flush took over 0.2 s. That any busy loops would do: 40 of them in the referee's own session did no harm.

**Fix.** The referees run before the audit, and not beside it. Their seeds, limits and loads are unchanged.

**Test.** `.ci/run` itself.

**Cost.** About 90 s more on the brokers' half of the cores, which is not the longer half.
