# A partition ended a running session

**How it showed.** A subscriber was cut off while its events filled the disks. Its session was ended, it lost every event, and no publish
was refused.

**Cause.** The default was `when_full = "end-sessions"`, and that setting blamed a session for any absence or silence.

**Fix.** The default is `"refuse-publishes"`. Warnings, alerts, the refusal and `weir tenant add` lead the operator to the session and to
`weir session delete`. With `end-sessions`, an absent session is ended only if its client closed it, which the group's log records. A
connected one is charged only for rounds in which TCP shows that its machine is within reach, and starts afresh when it returns. A broker
that proxies for a client hangs up once that client is out of reach. A durable STOMP subscription is never ended for room, since the gateway
closes it whatever has become of its client.

**Test.** `SmallDisks.EndNoSessionByDefault`, `Retention.SparesASessionWhose...` and `RetentionTest.TheSessionOfAGatewayIsNotEndedForRoom`.

**Cost.** One absent subscriber can in the end stop all publishing. With `end-sessions` that is still so for one that has crashed, and only
a time limit ends it. The note `OffsetsReached` has a new field, which older builds ignore.

**What failed.** Taking a hang-up for proof that the client has left was given up at the design stage. A firewall's reset, a proxy that
gives up, and a client that hangs up because it hears nothing all look the same as a crash. A client that stays connected but is
paused, or is cut off behind a foreign TCP proxy, is still ended (`Retention.DoesNotYetSpareAConnectedSession...`). Clients send no heartbeats, so a
broker cannot tell it from one that refuses to confirm, which must be ended.
