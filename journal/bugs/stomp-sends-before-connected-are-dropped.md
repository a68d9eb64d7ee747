# A STOMP script that did not wait for CONNECTED lost many of its SENDs

**How it showed.** Sixty connections of one `client-id`, one after another at one broker, each wrote CONNECT, then SEND and DISCONNECT,
and hung up. About 35 of the SENDs were published.

**Cause.** The socket is not read while CONNECT waits, so the SEND was still in it when CONNECTED was sent. Unread input kept a
connection's place in the order only once it had a publisher. So the next connection started too, and one of the two was fenced.

**Fix.** Unread input also keeps the place during the first 64 KiB after CONNECTED. A SEND behind any later frame that waits is
[found by reading ahead](stomp-send-behind-a-subscribe-is-dropped.md).

**Test.** `Stomp.AConnectionKeepsItsPlaceUntilItHasReadWhatCameWhileItsConnectWaited` failed before the fix.
`Stomp.ABusyConnectionThatOnlyConsumesDoesNotHoldUpALaterOne` shows why there is a limit: without it, a consumer's ACKs could get it fenced.

**Cost.** A later connection may wait one more turn of the gateway for its CONNECTED.

**Found by** an independent tester of the clients.
