# A later STOMP connection cut short an earlier one's SENDs

**How it showed.** A client sent without receipts, hung up, and sent again at another broker. The first connection's SENDs were dropped if they
took over 5 s to save, if the stream failed over meanwhile, or if they were waiting at their gateway behind a still earlier connection.

**Cause.** The stream could not tell a backlog from a sender that would never stop, so it waited 5 s for either. A new primary knew of no
holder to wait for. And the 250 ms for overtaken Opens ran from the later one's first Open, so they were over when the holder left.

**Fix.** The stream waits for a holder for as long as it makes progress, and tells it that it is awaited. Its gateway does know the
difference: it reads for 5 s, then until the socket is empty or 16 MiB more have come, publishes all that, and closes. The stream also
waits 250 ms after a holder has left, and 2 s after a failover or the loss of the holder's connection.

**Test.** With real brokers, 18,725 of a backlog of 40,001 arrived before the fix, and all after it. `StreamWriterTest.ALowerRankWithALongBacklog...`, `StreamWriterTest.ALowerRankThatWaitedAtItsGateway...`,
`StreamWriterTest.ALowerRankIsGivenTimeToComeBack...` and `Stomp.AConnectionThatIsAwaited...`.

**Cost.** A connection's first SEND waits for the whole backlog of the one before, and 2 s if that one's broker has just died. Answered has a new optional
field. A gateway of an earlier build ignores it, so a connection there that never stops sending holds up its successor.

**What failed.** SENDs are still dropped if their broker is held up for longer than these waits
(`StreamWriterTest.ALowerRankWhoseOpenIsHeldUp...`). That has no fix. Take two runs in which a client sends at broker A, gives it up, and sends at B.
In one A is dead, and in the other it is paused. Nobody else can tell them apart. In the first, B must publish in the end, or one dead
broker would stop that `client-id` for good. So it does in the second too, and when A wakes, its SENDs can only be published out
of order or dropped. The client cannot send them again, since it asked for no RECEIPT and kept nothing. Announcing each connection to its stream before
CONNECTED would only make the wait longer, and would make CONNECT depend on that stream.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
