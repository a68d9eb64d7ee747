# A throttled holder that was cut short lost its name to a standby

**Status: replaced** by [reading every connection](../publishers-never-stop-a-connection.md).

**Found by** an independent test of [the change that cuts a channel short](siblings-backlog-expires-a-session.md).

**How it showed.** A tenant was over its rate, with a full queue. A client had a sequenced publisher, and a session that was over two seconds behind. It was `fenced` with 6 of its 150 events published.

**Cause.** A channel that is cut short is redirected, and its name is then kept for two seconds. The Redirect waited behind the session's deliveries for longer than that.

**Fix.** A channel is not cut short if it has a sequence, was opened as a standby, or has standbys waiting. Its connection is paused, as it was before.

| Other design | Drawback |
|---|---|
| Spare only a name that has standbys waiting | One that starts a moment later would still take it |
| Keep the name while the connection is heard from | If the client has closed that publisher and kept its sessions, nothing would release the name |

**Test.** `AThrottledHolder.KeepsItsChannel...`, both seen failing. The first case now publishes all its events.

**Cost.** The sessions beside such a publisher go unread again, and can expire under a time limit (`AThrottledHolder.StillLeaves...`). They are told.
A holder without a sequence is still cut short if it has no standby, and one that starts before it has read the Redirect can take its name.
