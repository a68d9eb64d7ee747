# A drain or a change to a tenant acted after its command had failed

**How it showed.** By reading. An order that was stranded on its way to the broker was obeyed however late it came, if the membership or the tenant
had not changed since.

**Cause.** The order's only condition was a revision.

**Fix.** These orders now expire, as those of `weir recover` do. Each quotes a reading of the broker's own clock, and is refused 8 s later. A command that
is in doubt waits that long before it exits. It then says that the outcome is unknown, and to give this order or the opposite one until it succeeds.

**Test.** `LateOrder.ToDrainExpires...` and `LateTenantOrder.Expires...`. `client_commands_test.py` checks that the command quotes the reading, and what it says when in doubt.

**Cost.** A command that fails with `unavailable` or `conflict` may take up to 8 s longer. The order must reach the broker that answered the question, and
is tried again if it does not, with both steps on one connection so that a load balancer cannot part them. Two replies have a new field.

**What failed.** The broker may accept an order in time, and its write may then be held up on the way to etcd.
No fix seemed possible for that. A command that has no answer cannot tell whether the write has happened, will happen or was lost, and can only stop it by
reaching etcd, which is just what has failed. Any later order for the same key does stop it. Tying the write to an etcd lease would not:
the write may already be in the log of a leader that has lost its majority, where it is committed when that returns, ahead of the lease's end.

**Fixed later.** That argument assumed that the command must end. It now [goes on until its order succeeds](../orders.md) (`LateOrder.WhoseWriteIsHeldUp...`).

**Found by** a developer who was reading the code.
