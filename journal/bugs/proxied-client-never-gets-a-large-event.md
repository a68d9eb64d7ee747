# A client behind a proxying broker never got past a large event

**How it showed.** A client could not reach its broker, so another proxied it, over a link of 8 Mbit/s. The session was owed an event of 1
MB. It got nothing in a minute, and reconnected 34 times.

**Cause.** The proxy copies whole frames. While the large one was arriving the client heard nothing, took its broker for silent, and began
again with the same frame. A peer's link through a proxy had the same flaw.

**Fix.** While a frame of more than 16 KiB is making progress, the proxy sends the receiver a frame that means nothing, once in each
heartbeat.

**Test.** `FrameProxyTest.ShowsAClientSignsOfLife...` and `.ShowsAPeerSignsOfLife...`.

**Cost.** None. The frames are of kinds that exist already.

**Found by** an independent tester of the clients.
