# A holder that paused briefly, or read slowly, lost its name

**Found by** an independent test of [an earlier fix](busy-or-paused-holder-loses-its-name.md), which missed it.

**How it showed.** A client's session read a burst of 20 MB, in pauses of under 250 ms or over a slow link. Standbys took the names of its living publishers.

**Cause.** The probes waited behind the deliveries. Signs of life went unasked only after 250 ms of one unbroken pause, and a burst has too few checkpoints to confirm.

**Fix.** The timer runs as long as the client has a publisher that answers probes. If the client has a session, it then sends a Publish on channel 0 on each connection of such a publisher. Brokers ignore it, but it counts as any frame does.

Sending only after input was not chosen, since one large event can take seconds to arrive. Nor was an empty Publish for each publisher, since the stream logs those.

**Test.** `Standby.LeavesAHolderAloneWhoseProbesWait...`.

**Cost.** A client with a sequenced or standby publisher wakes four times a second, and looks through its channels. If it has a session too, it sends four tiny frames a second on those connections. Brokers of 0.2.0 do not count them.

**Since fixed** by [keeping the old connection](../publishers-never-stop-a-connection.md). Over a downlink of 2 Mbit/s the names at the session's own broker are now kept, but those at other brokers are not. Their heartbeats wait half a second in the link's queue, so the client hangs up on them, and
it cannot connect again within the 0.5 s for which a name is kept. No fix was built: waiting longer at either end would slow every failover, or every takeover from a killed holder.
`Standby.StillDisplaces...` is expected to fail.
