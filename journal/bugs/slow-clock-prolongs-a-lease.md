# A deposed edge whose clock runs far too slowly went on delivering

**How it showed.** By reading [the fix](deposed-edge-goes-on-delivering.md) that gave edges a lease, and then in a story. An edge is cut off with one subscriber, while its
clock runs at about a third of the true rate. Another process takes the session over, and the old one is still sent an event that is published after that. Nothing is
lost, but the new process could then get an earlier event of that publisher under a new filter.

**Cause.** The lease is measured on the clock of the edge that holds it. A machine that is suspended has a clock that stands still.

**Fix.** The lease covers only what arrived before the last question that the backup has confirmed, and the edge asks as soon as a batch waits. It never reaches into the future.
The clock only puts arrivals and questions in order, so neither its rate nor a suspension matters, and there is no need for `CLOCK_BOOTTIME`. A new primary still waits four heartbeats
for the sake of earlier builds. A clock that loses time only makes that wait longer. A session that is opening does not hold batches back, but is sent nothing until a fence has passed, whose marker
comes in a batch that is held.

**Test.** `EdgeWithASlowClock.DeliversNothingAfterItIsDeposed`.

**Cost.** Every delivery and change of filter waits for one or two round trips to the edge's backups, and each batch is copied once more. A backup that pauses holds up its edge's subscribers at once.
At full load on 9 brokers, in three runs each without this fix and with it, in turn, the p50 rose from 10-11 ms to 14-15 ms and the p99 from 19-25 ms to 68-76 ms.
With TLS the p99 rose from 72-86 ms to 98-131 ms. That is most of [what all the fixes cost](README.md#what-the-fixes-cost-together). No format changes.

**What failed.** No lease that reaches into the future can do without a clock. An edge that is cut off hears the same whether or not it has been deposed, so it must either trust its clock or
ask its backup after each event has arrived. A clock that counts suspended time would have mended only the suspended machine.

The change was held back at first, because its timing brought out older bugs in the simulator. Those had to be fixed first: [a witness that was displaced](dead-broker-displaces-a-slow-witness.md),
[logs that never came to rest](moves-are-slow-far-from-etcd.md) in seed 886, and [a snapshot that filled a disk](refused-sessions-use-up-the-reserve.md).
Putting that snapshot off until it fitted was tried first, and dropped for a fix that paces the burst itself. [Sessions that kept returning](returning-sessions-use-up-the-reserve.md) filled a disk too.

**Found by** a developer who was reading the code.

**Later.** The lease was replaced by [fencing at the source](../fencing-at-the-source.md), which needs no clock either, and delays no event.
