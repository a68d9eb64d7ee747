# Clients go straight to the backup

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code. It follows [positions.md](positions.md).

**Decision.** Opened names the log's backup, and a client that loses its broker asks there first. A broker that hands a session group over names its successor in the first Redirect.

## The problem

Each step was logged on 9 brokers at 0.6 of the load, on a busy machine. After a kill, the two heirs led at 45 and 55 ms. All the clients had dialled the same one, so half were redirected, shook hands again,
and opened at 45 to 70. The replay waits for the last. If a whole site is silent, the brokers that a client tries first are dead too, and each costs 100 ms or more.

After a handover, the Redirect had no address. So each client asked its old broker again, behind the events that it had yet to read. That took 10 to 35 ms.

| Option | Verdict |
|---|---|
| A standing connection to the backup | Not built. It doubles the connections, and their quota |
| Telling clients to connect before a planned handover | Not built. It would save one more handshake, of about 15 ms, for a new frame and a wait in the handover |
| Telling clients whenever the backup changes | Not built. An address that is out of date costs what any other guess does |
| **An address in Opened, and in the Redirect** | Built. A released client ignores the first, and follows the second |

## What it gained

The longest delay in ms, on a quiet machine. The later figures are one run each, and that build had other work too, so only the last is clearly due to this.

| | Before | After |
|---|--:|--:|
| The busiest broker killed | 134 to 264 | 131 |
| The same, frozen | 684, 758 | 620 |
| A site frozen | 1,378, 1,392 | 985 |

One of 9 brokers was also drained, restarted and given its logs back, on a busy machine, once each. At half the load the longest delay went from 151 ms to 69. At full load it is 140, where it was 170, so the
target of 100 is still **missed**.

## What is left

Each Open is an entry of its own in the group's log, and 1,650 of them took 15 to 30 ms to be saved.
