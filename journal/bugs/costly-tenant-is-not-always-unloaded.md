# A costly tenant was not always unloaded

**How it showed.** `test_a_tenant_whose_filters_only_look_selective_is_unloaded_and_loses_nothing` waited in vain for `tenant_unloaded`, once, in CI under ThreadSanitizer.

**Cause.** Five copies of it under ThreadSanitizer on five cores failed 2 times of 15, and the build that CI had refused 3 of 17. In each log that was read, a turn had outlasted
`heartbeat_timeout`, so the two brokers took each other for dead. The edge lost its relay, all its sessions fell behind, and the events reached the filters only in replays.
A replay runs as fast as it can, so it is not counted against a tenant. The costly one was put in a replay of its own, and caught up there. The honest one got every event.

So the test assumed that no link would fail, and did nothing to ensure it. Its neighbour had met the same, and has a longer `heartbeat_timeout` for that reason.

Behind that was a bug in the product. A costly tenant that was already behind was held to no share at all. Its replay took an eighth of `matching_per_turn` in each turn, and twice what the live events took,
for as long as it was behind. So it could triple a busy edge's turns, which may be what [left the others seconds behind](../costly-tenants.md).

**Fix.** A replay whose tenants each take over 10 µs for an event gets a quarter of the time since its last slice, if another tenant has filters at that edge. All such replays together get half. It always gets 0.25 ms or one event,
so it still uses whatever time the edge has to spare. Beside a replay of 3 ms for each event, another tenant's change took a median of 76 and 71 ms before, and 37 and 40 ms after. Without the replay it takes 2 to 4.

**Test.** `AHeavyTenant.IsReplayedInShortSlices...` count the turns, and failed before. The end-to-end test demands all that it did. Only under ThreadSanitizer has it the longer timeout, with which it passed
30 times of 30 on those five cores. Two earlier versions excused the unloading after a failed link, and independent readers judged both weaker: they would have passed a tenant that got its broker taken for dead.

**Cost.** Such a tenant catches up more slowly at an edge that has no time to spare. That was not measured.

It is not unloaded, because every rule for that blames the innocent, or keeps the tenant from its events:

| Option | Why not |
|---|---|
| Judge replays as live rounds are judged | A tenant that can afford the live rate would be unloaded a second into every backlog, and might never catch up |
| Shorten its slices to a fixed length | On a busy edge those never add up to its share, with the same result |
| Unload it once, and let it catch up when it returns | Every large tenant that returns to a backlog would have its live sessions disconnected too, and the others would gain only the pause |
| Unload it if its work for a replayed event, times the live rate, is beyond its share | A replay carries only the events that its own summary wants, so this overestimates, and would unload innocent tenants |

**Wrong guess.** That placement by load had put the honest session on the other broker. That takes a difference of 1,024 sessions, and all 5,002 filters were on one edge.

**Found by** CI.
