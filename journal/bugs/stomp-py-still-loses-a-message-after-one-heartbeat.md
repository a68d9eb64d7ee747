# Python's STOMP client still lost a message after one heartbeat

**How it showed.** If a slow message's frame ended where one of the library's reads of 1,024 bytes did, the next message was never
shown, and a later ACK covered it.

**Cause.** The [earlier fix](stomp-py-loses-the-message-after-two-early-heartbeats.md) never called
`Transport::expect_heartbeats()`, so the line feed after a frame and one heartbeat still made two. Its test left the output
unread, so no heartbeat was sent, and it took the frame's line feed for one.

**Fix.** The gateway makes that call when it agrees to send heartbeats.

**Test.** `Stomp.HeartbeatsComeAtTheAgreedRate`, which now reads the output as a client would.

**Cost.** PHP's client cannot read heartbeats: its `readFrame()` returns false at a line feed before a frame. If it asks for them
all the same, that now happens before the first heartbeat too. Without a `heart-beat` header it is not affected.

**Found by** an independent test of that fix.
