# With end-sessions, a broker cannot see why a client has stopped

**How it showed.** With `when_full = "end-sessions"`, two clients lose their sessions although they would have come back. One is paused while others'
events fill the disks. The other's connection is reset by a firewall, which then keeps it out while its own events fill them. Both are told `session_expired`.
The default, `refuse-publishes`, ends neither.

**Cause.** A broker can decide only from what reaches it, and each of these looks exactly like a client that the setting exists to end.

- A firewall's reset has the client's address and sequence number. It is the packet that the client's machine sends when the process has been killed with
  input unread, and silence follows both. Probing the machine tells nothing, since the firewall answers for it or drops the probe. A killed subscriber whose events fill the
  disks must be ended (`Retention.EndsTheSessionOfAKilledClient...`), so any rule that does that ends this one too.
- A paused process leaves its connection open, its machine acknowledges what it is sent, and it confirms nothing. A hostile or hung client does the same, and
  must not be able to stop all publishing (`NeverConfirming.EndsBeforeItHasFilledTheDisks`, and the simulator's silent client). Heartbeats from clients would not help, since
  such a client need not send them. In those tests too the session is owed one event, and others' events fill the disks.

**Fix.** None is possible that keeps what the setting promises. Up to the moment at which the disks are full, the two runs of each pair are the same to every
broker. They differ only in whether the client returns later. At that moment the brokers must either end the session or refuse publishes, and each choice is wrong in one of the runs.
The operator makes that choice with `when_full`.

**Test.** `Retention.DoesNotYetSpareASessionThatAFirewallResets...` and `Retention.DoesNotYetSpareAConnectedSession...`, which are expected to fail.

**Cost.** None.

**What failed.** Counting only a graceful close as leaving spared the firewall's victim, and was undone: every subscriber that crashed then stopped all publishing
([partition-ends-a-session](partition-ends-a-session.md)). Two more ways were considered and not built. Sparing a connected session that is owed little of what it keeps, as an absent one is spared,
would let the client that never confirms stop all publishing. Copying the few events that such a session is owed out of the streams, so that those can be trimmed, would put the choice off for narrow
filters. But it needs a second store of events, and the same choice returns when that is full.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.

**Since then.** Closed: `when_full` is gone, and no session is ended for room. See [no-unsafe-modes](../no-unsafe-modes.md).
