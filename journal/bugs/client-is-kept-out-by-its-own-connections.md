# Clients at their tenant's quota were kept out by their own connections

**How it showed.** Four subscribers of a tenant with `--max-connections 4` lost their network for a few seconds. Some never got back in, and
some ended with `quota_exceeded`.

**Cause.** A client asked another broker the way, and kept that connection while it tried its own broker, which counted it against the
quota. And a broker that still counted the client's dead connection refused it for good.

**Fix.** For two seconds after any broker has refused its connection, a client closes each unused connection at once. A publisher or session
that has been open takes `quota_exceeded` for a connection as a reason to try again.

**Test.** `Finding.WaitsForRoomInItsQuotaAndKeepsNoIdleConnectionMeanwhile`.

**Cost.** A client that is being refused makes up to twice as many connections. One whose tenant's quota has been lowered waits for room,
and is no longer ended.

**Found by** an independent tester of the clients.
