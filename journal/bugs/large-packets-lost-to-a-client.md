# A link that lost only large packets stalled a client for good

**How it showed.** With a wrong MTU between a client and its broker, an event of 2 kB never arrived. A subscriber connected again
and again, and a publisher never reconnected at all. For a STOMP client, `weir status` exited 0 meanwhile.

**Cause.** A client took a Welcome as proof that a path worked, and heartbeats as proof that its own bytes were arriving.

**Fix.** A client gives up a connection on which TCP has resent its bytes in vain for a second. After any failure, and whenever it
tries the direct path again, it pads its Hello to 4 kB and asks for a Welcome of 10 kB. A path that loses large packets then gives
no answer, and the client turns to a proxy as it does for a dead link.

**Test.** `Links.OneThatLosesOnlyAClientsLargePackets...`. The simulator's round `broken_link` now draws such paths, and no longer
cuts a client's link both ways when it meant to cut one.

**Cost.** A reconnection after a failure carries 14 kB more, and each connection makes a system call twice a second. Hello and
Welcome gain optional fields. A loss from the client to the broker alone, of packets above 4 kB only, is still found only when
work stalls, each time that the client returns to the direct path.
