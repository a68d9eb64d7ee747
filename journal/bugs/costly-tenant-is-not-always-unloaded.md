# A costly tenant was not always unloaded

**How it showed.** `test_a_tenant_whose_filters_only_look_selective_is_unloaded_and_loses_nothing` waited in vain for `tenant_unloaded`, once, in CI under ThreadSanitizer.

**Cause.** Five copies of it under ThreadSanitizer on five cores failed 2 times of 15, and the build that CI had refused 3 of 17. In each log that was read, a turn had outlasted
`heartbeat_timeout`, so the two brokers took each other for dead. The edge lost its relay, all its sessions fell behind, and the events reached the filters only in replays.
A replay runs as fast as it can, so it is not counted against a tenant. The costly one was put in a replay of its own, and caught up there. The honest one got every event.

So the test assumed that no link would fail, and did nothing to ensure it. Its neighbour had met the same, and has a longer `heartbeat_timeout` for that reason.

**Fix.** With that setting it passed 30 times of 30 on the same five cores. An independent reader judged that alone a loosening, so the test now runs twice, with the same load and limits.
With the setting it demands all that it did. Without it, it demands the same unless a broker has logged that it took the other for dead, and then still that nothing is lost.

**What is left in the product.** By the code, a costly tenant that is already behind when its events come is never unloaded. Its replay takes an eighth of `matching_per_turn` in each turn,
and twice what the live events took. That delays the others for as long as it is behind, and may be what [left them seconds behind](../costly-tenants.md) on a busy machine. It is a known issue, and `AHeavyTenant.IsUnloadedEvenIfItIsBehindWhenItsEventsCome` is expected to fail.

| Option | Why not |
|---|---|
| Judge replays as live rounds are judged | A tenant that can afford the live rate would be unloaded a second into every backlog, and might never catch up |
| Shorten its slices, and do not unload it | On a busy edge those never add up to its share, with the same result |
| Unload it if its work for a replayed event, times the live rate, is beyond its share | A replay carries only the events that its own summary wants, so this overestimates, and would unload innocent tenants |

None was built. What it needs is a measure of whether a replay gains on its stream.

**Wrong guess.** That placement by load had put the honest session on the other broker. That takes a difference of 1,024 sessions, and all 5,002 filters were on one edge.

**Found by** CI.
