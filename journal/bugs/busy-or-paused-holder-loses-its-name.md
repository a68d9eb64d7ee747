# A holder that was busy or had paused lost its name to its standby

**Found by** an independent test of the clients.

**How it showed.** A living holder was fenced in three ways: while its client's session read a burst of 20 MB, while it sent 1 MB over a slow link, and during `pause_reading`.

**Cause.** Only a whole Publish on the holder's own channel counted as a sign of life. The probe that asks for one waited behind the deliveries or went unread, or the answer waited behind the event.

**Fix.** Any frame on the holder's connection counts, and so does the growth of an unfinished one. A client that has paused its reading sends an empty Publish four times a second.

**Test.** `Standby.LeavesAHolderAloneThatHasPaused...`, `Standby.LeavesAHolderAloneWhoseConnection...` and `StreamWriterTest.AHolderKeepsItsNameOnlyWhile...`.

**Cost.** Each client's frame costs one test for each stream that the broker leads, and an insertion into a set while that stream has standbys. A client of 0.2.0 that pauses still sends nothing, so no broker can tell it from a frozen one.
