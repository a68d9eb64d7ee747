# A holder that was busy or had paused lost its name to its standby

**Found by** an independent test of the clients.

**How it showed.** A living holder was fenced in three ways: while its client's session read a burst of 20 MB, while it sent 1 MB over a slow link, and during `pause_reading`.

**Cause.** Only a whole Publish on the holder's own channel counted as a sign of life. The probe that asks for one waited behind the deliveries or went unread, or the answer waited behind the event.

**Fix.** Any frame on the holder's connection counts, and so does the growth of an unfinished one. A client that has paused its reading sends an empty Publish four times a second.

**Test.** `Standby.LeavesAHolderAloneThatHasPaused...`, `Standby.LeavesAHolderAloneWhoseConnection...` and `StreamWriterTest.AHolderKeepsItsNameOnlyWhile...`.

**Cost.** Each client's frame costs one test for each stream that the broker leads, and an insertion into a set while that stream has standbys.

**Open.** A client of 0.2.0 that pauses, or whose probes wait behind deliveries, still sends nothing. Its kernel acknowledges as a frozen process's does, so no broker can tell the two apart, and excusing it would keep every frozen holder's name from its standby. `SignsOfLife.AreStillMissing...` plays such a client by hand, and is expected to fail.

The fix [delayed events](signs-of-life-delay-a-throttled-publisher.md), and [missed short pauses](holder-that-pauses-briefly-loses-its-name.md).
