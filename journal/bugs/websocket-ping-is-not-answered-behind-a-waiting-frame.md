# A WebSocket ping was not answered behind a waiting frame

**How it showed.** While a SEND waited for a SUBSCRIBE, a ping got no pong, so a proxy would drop the connection.

**Cause.** The gateway stopped reading behind a frame that waited.

**Fix.** It reads up to 16 KiB further on a WebSocket.

**Test.** `Stomp.AWebSocketsPingIsAnsweredBehindAWaitingFrame`.

**Cost.** None.

**Found by** an independent test of the clients.
