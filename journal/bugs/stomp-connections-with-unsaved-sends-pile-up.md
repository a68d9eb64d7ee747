# Connections with unsaved SENDs pile up

**How it showed.** During an outage, closed STOMP connections with unsaved SENDs piled up until CONNECT was refused.
With one of two brokers paused and `stomp_bytes=32MiB`, 408 of 600 got `quota_exceeded`. Afterwards all the others' events arrived, and CONNECT worked again.

**Cause.** Ending one would drop its SENDs.

**Fix.** Once its close has timed out, a connection without a `client-id` passes its SENDs to an earlier closed one with the same credential, and ends. That one takes up to 64 KiB, and publishes them after its own.
None of the 600 is refused now, and each event arrives once.

**What failed.** At first any closed connection could take them. An independent test had that one shed for its own large backlog: 0 of 30 small SENDs were published, against 30 before.
Now only one that holds under 64 KiB takes any, and all that it holds counts as kept memory, which is never shed. So it is in effect a publisher that no client owns. All 30 arrive in that test.

**Two more traps.** If the one publisher's name were refused, all would be lost with it. So they are kept until a publisher has opened, and there is one try for each connection that passed some on.
And moving each connection's publisher to a shared client, with its name, was rejected. Thousands of names would then be made when the outage ended, and those beyond the tenant's quota would lose their SENDs.

**What remains.** SENDs cannot move to another name if a broker has seen any of their connection's, since they could be saved twice or out of order. Nor can those of a `client-id`. No fix can be complete:
memory is bounded, so a long enough outage must refuse new work, which loses nothing.

Two ways to end a connection with a `client-id` sooner were weighed and not built, since each trades this refusal for a broken promise:

- It could pass its SENDs to the earlier connection of that `client-id` at its gateway. But a connection at another broker may have a rank between theirs, and would then be overtaken.
- One connection could keep the SENDs of many names, and open those in turn. But a stream [waits only briefly](stomp-earlier-sends-are-overtaken.md) for a lower rank that it has not heard from. So when the outage ended, clients that had moved to
  another broker would fence the SENDs that were still waiting for their turn. To open all names at once is what the connections do now.

**Test.** `Stomp.OneClosedConnectionPublishesTheSendsOfMany...` and the two after it. `Stomp.AConnectionWithUnsavedSendsStill...` has a `client-id`, and is expected to fail.

**Cost.** SENDs that were passed on wait for the other connection's stream too.

**Found by** independent tests and reviews.
