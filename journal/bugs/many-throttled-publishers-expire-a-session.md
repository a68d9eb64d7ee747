# Many throttled publishers still expire the sessions beside them

**Status: fixed** by [reading every connection](../publishers-never-stop-a-connection.md).

**Found by** an independent test of [the change that cuts a channel short](siblings-backlog-expires-a-session.md).

**How it showed.** A client had six sessions and 400 busy publishers, and its tenant had `--max-event-bytes` of 2 MB and `--max-lag 10`. The sessions confirmed at once, and got `session_expired` after 13 s.

**Cause.** Only a channel that has already paused the connection is cut short, once a heartbeat. The next publisher's frames pause it again, so it goes unread for a heartbeat for each publisher.

**Attempt.** A channel was cut short as soon as it paused a connection with sessions. No session expired in 35 s, with 400 publishers or with 1,500.
But then nothing stops the tenant's queue from reaching twice its share, where channels are redirected and resend at once. With 700 publishers of 500 KB events, 14 GB crossed the network in 35 s instead of 0.3 GB.
One throttled tenant could so load a broker that others use, and the change was not kept.

Cutting at once only while the queue is well below that limit would narrow the bug, and has not been tried. To remove it, a publisher must be told to wait before it resends.

**Test.** `AThrottledHolder.StillLeavesItsSessionsUnreadIfItIsOneOfMany` is expected to fail.

**Cost.** None, since nothing is fixed.
