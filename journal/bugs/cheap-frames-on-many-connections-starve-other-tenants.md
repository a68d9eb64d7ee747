# Cheap frames on many connections starved other tenants

**How it showed.** One tenant sent Opens on 900 connections. Other tenants' requests waited many seconds to be read, and a session
that confirmed at once was ended with `session_expired`.

**Cause.** The broker read its connections in rotation, so a tenant got time in proportion to its connections. A confirmation that
the broker had not yet read counted as the client's fault.

**Fix.** `ReadQueue` shares the measured time of reading among tenants, and a tenant's connections take turns within its share.
One connection's frames are handled for at most 20 ms at a time. `Retention` blames a session only for the time up to which its
connection has been read.

**Test.** `ReadQueue.GroupsGetEqualTime...`, `EventLoopTest.AGroupWithManyConnections...`,
`ConnectionTableTest.EachTenantsConnectionsShareOneInputGroup` and
`RetentionTest.ASessionIsNotBlamedWhileItsConfirmationMayBeWaitingToBeRead`.

**Cost.** The steady clock is read once for each frame from a client. A tenant with many busy connections gets no more of a
saturated broker's reading time than a tenant with one.

**What failed.** At first a tenant was charged for all the time that passed during a read. If the process was paused or lost its
processor just then, that tenant went unread until busy tenants had used as much time. One read now counts as 50 ms at most
(`ReadQueue.AGroupDoesNotPayForAPause...`).

**Found by** the independent review of `6f17164`.
