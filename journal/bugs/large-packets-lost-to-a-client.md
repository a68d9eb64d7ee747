# A link that lost only large packets stalled a client for good

**How it showed.** With a wrong MTU between a client and its broker, an event of 2 kB never arrived. A subscriber connected again
and again, and a publisher never reconnected at all. For a STOMP client, `weir status` exited 0 meanwhile.

**Cause.** A client took a Welcome as proof that a path worked, and heartbeats as proof that its own bytes were arriving.

**Fix.** A client gives up a connection on which TCP has resent its bytes in vain for a second. After any failure, and whenever it
tries the direct path again, it pads its Hello to 4 kB and asks for a Welcome of 10 kB. A path that loses large packets then gives
no answer, and the client turns to a proxy as it does for a dead link. A proxied connection is padded on both its legs, and the proxy
closes one on which its own bytes are resent in vain. On a trial, and once a path has stalled, another 6 kB follow the Hello, to fill a jumbo packet.

**Test.** `Links.OneThatLosesOnlyAClientsLargePackets...`, `Links.OneThatLosesOnlyAClientsJumboPackets...` and
`Links.AProxyWhosePathLosesLargePackets...`. The simulator's round `broken_link` now draws such paths, and no longer
cuts a client's link both ways when it meant to cut one.

**Cost.** A reconnection after a failure carries 14 to 20 kB more, and each connection makes a system call twice a second. Hello, Forward and
Welcome gain optional fields.

**Found by** the independent review of `6f17164`.
