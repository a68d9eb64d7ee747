# A partition ended a running session

**How it showed.** A subscriber was cut off while its events filled the disks. Its session was ended, it lost every event, and no publish
was refused.

**Cause.** The default was `when_full = "end-sessions"`, and that setting blamed a session for any absence or silence.

**Fix.** The default is `"refuse-publishes"`. Warnings, alerts, the refusal and `weir tenant add` lead the operator to the session and to
`weir session delete`. With `end-sessions`, an absent session is ended only if its client has left by itself, which the group's log
records. It has if it closed the session, or if the connection was closed or reset from its end, as when the process is killed. A partition is
silence instead. A client that gives up on a silent broker closes its channels before it hangs up, so it is not taken for dead. Its machine's reset
can overtake that when the partition heals, so a reset that comes while TCP is resending does not count. A hang-up by a
broker that proxies, or by a STOMP gateway, does not count, but a gateway says in its Close whether its own client has left. A connected session is
charged only for rounds in which TCP shows that its machine is within reach, and starts afresh when it returns. A broker that proxies for a
client hangs up once that client is out of reach.

**Test.** `SmallDisks.EndNoSessionByDefault`, `Retention.SparesASessionWhose...`, `Retention.EndsTheSessionOfAKilledClient...`,
`HangUp.*`, `EdgeTest.ASubscriberHasLeft...`, `EdgeTest.OnlyAGatewayCanSay...` and `Stomp.TheBrokerIsToldWhetherTheClientLeft...`.

**Cost.** One absent subscriber can in the end stop all publishing. With `end-sessions` that is still so for one whose machine fell silent, or that
died behind a proxying broker or during a failover, and only a time limit ends it. Hello, Close and the note `OffsetsReached` each have a new field,
which older builds ignore. Clients of older builds hang up without closing their channels, and older brokers do not say that they are proxying, so
both can be taken for a client that has died.

**What failed.** At first only a graceful close counted. Then any subscriber that was killed stopped all publishing, although the operator had asked
for the opposite. A reset that a firewall or a foreign TCP proxy makes cannot be told from the client's own
(`Retention.DoesNotYetSpareASessionThatAFirewallResets...`). A client that stays connected but is paused, or is cut off behind a foreign TCP proxy, is
still ended (`Retention.DoesNotYetSpareAConnectedSession...`). Clients send no heartbeats, so a broker cannot tell it from one that refuses to
confirm, which must be ended ([more](end-sessions-cannot-see-why-a-client-stopped.md)).

**Found by** the independent review of `6f17164`.

**Since then.** Closed: `when_full` is gone, and no session is ended for room. See [no-unsafe-modes](../no-unsafe-modes.md).
