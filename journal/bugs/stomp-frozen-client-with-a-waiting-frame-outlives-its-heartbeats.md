# A frozen client outlived its heartbeats

**How it showed.** A silent client kept its connection for as long as one of its frames waited. A WebSocket ping behind such a
frame got no pong.

**Cause.** The gateway stopped reading behind a waiting frame, and silence did not count meanwhile.

**Fix.** It goes on reading a little, and excuses silence only if the socket has unread input.

**Test.** `Stomp.HeartbeatsAreReadAndMissedWhileAFrameWaits`.

**Found by** an independent test of the clients.

**Cost.** A little more input is buffered for a connection that waits.
