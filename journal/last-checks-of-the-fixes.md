# The last checks of the fixes of 0.3.0

**Status: a record.** All ran once on dd839484, after which only tests and documents changed. They shared one machine of 32 cores, which was full.

| Check | Seeds | Result |
|---|---|---|
| The reproductions of 0.2.0's bugs | | 140 of 140 are gone |
| The scripts of attacks and faults | | 40 of 40 passed |
| The referee, with all faults | 59101 to 59103 | Passed |
| An independent record of clients' requests, under six kinds of fault | 301 | Passed, with 6.1 million owed events |
| `tests/promises/run` | 183375, 474114, 514224, 902211, 913457, 924683, 935791, 946813 | Passed |
| The same | 455483 | **Failed:** [a failover waited](bugs/failover-waits-beside-a-deaf-etcd-leader.md) |
| The same | 225819 | **Failed:** `lost_with_auto` |
| `weir_sim`, and with `--forks` | 84000001 to 84010000 | Passed |
| With `--sites` | The same | **Two failed:** 84001481 and 84006102 |
| With `--keys` | The same | **Four failed:** 84000419, 84001559, 84003050 and 84005405 |

## The failures

- **225819.** A STOMP reader with `ack:auto` was six seconds behind when all brokers were killed, and it missed 30 events. It ended on a TLS error, which may have come from a write while input was still unread.
  That would be the fault model's third rule, but it was not shown.
- **84000419 and 84006102.** etcd was emptied while most brokers were dead or had empty disks, and the rest logged `awaiting_brokers`. That wait is the cost of a fix, and `weir rebuild-etcd --plan` ends it. The simulator's operator does not give that order.
- **The other four seeds** are [open bugs](bugs/seeds-that-stall.md), and none lost an event.

An earlier run of seed 183375, on a build near 92b1470c, also failed. Its limit of 40 s ended a change of entitlement that was waiting, as documented, for streams that the check kept away for 66 s. The check is unchanged, so that can recur.
