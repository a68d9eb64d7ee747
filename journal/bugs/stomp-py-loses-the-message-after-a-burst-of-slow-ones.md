# Python's STOMP client lost a message after several slow ones

**How it showed.** With heartbeats every second and a handler that took 0.8 s, four messages came in one read. The fifth was never
shown, and the ACK of the sixth covered it.

**Cause.** The library discards the frame after two line feeds that it reads together. The [earlier
fix](stomp-py-loses-the-message-after-two-early-heartbeats.md) counted on its timeout to end the connection before two could
gather. But each message that it hands over starts that timeout again.

**Fix.** After two or more heartbeats, that client gets a NUL before the next frame. It then discards only the line feeds, and it
ignores a NUL that comes alone. That is outside the standard, so it is done only if the connection began with `STOMP` and a single
version, every SUBSCRIBE has `ack`, and every frame has its headers sorted. Nothing within the standard works. Any three line
endings hold either two LFs or two CRLFs in a row, and the library trips on both. Fewer heartbeats would time out an idle client.
A spare RECEIPT would reach the application.

**Test.** `test_pythons_client_gets_the_message_after_heartbeats...` and `Stomp.OnlyPythonsClientGetsANulAfterARunOfHeartbeats`.

**Cost.** Another client that shows all those signs and asks for heartbeats gets the NUL too. With `with_connect_command=True`
the library begins as most others do, so it gets the NUL only if a heartbeat went out while a durable subscription awaited an ACK.
Otherwise it keeps its fault, as `test_pythons_client_does_not_yet_get_it...` shows. Sending it always would put a byte outside the
standard after every idle spell of any client that sorts its headers.

**Found by** a reproduction, after an independent test of the earlier fix gave the lead.
