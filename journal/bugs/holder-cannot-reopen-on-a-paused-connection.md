# A holder cannot open its name again on a paused connection

**Status: fixed** by [reading every connection](../publishers-never-stop-a-connection.md).

**Found by** an independent test of the fixes to throttled tenants.

**How it shows.** A tenant is over its rate, with 128 MiB waiting at a broker. A stream fails over to that broker, and the standbys take the names of living holders, which are told `fenced`. Nothing acknowledged is lost.
A holder without a sequence fares the same if its channel was cut short just before its first standby started. That second way is new with the cutting short.

**Cause.** The holder's Open waits on a connection that its other publishers have paused, and the name is kept for only two seconds.

**Options.** Neither was built.

| Option | Why not |
|---|---|
| Keep a name while any connection of its tenant is paused | The broker cannot see whose Open waits there. A dead holder would never be replaced while its tenant stays over its rate |
| Undo the cutting short | It closes only the second way, and sessions would again expire beside any busy publisher, which loses events |

A real fix gives each channel its own window, so that no connection is ever paused. That changes the protocol.

**Test.** `SignsOfLife.AreStillUnheardIfTheHolderMustReopenOnAPausedConnection` is expected to fail. Its control, with no pause, passes.

**Cost.** None, since nothing is fixed.
