# A subscribe near a quota starves while other brokers retake the room

This bug is open.

**Found by** an independent test of the reservations.

**How it showed.** A tenant had two of its six subscriptions free. At each of four brokers a session subscribed, unsubscribed and rested in turn. One subscribe got no answer for 17 to 42 s, with no fault.

**Cause.** A broker that is short pauses for longer each time, up to 32 heartbeats, and keeps no claim meanwhile. The others give back their room, but take it again before it wakes.
Room that is only reserved is no ground for a refusal, so the request goes on waiting. `reservation.pml` missed it because nothing is unsubscribed there.

**Attempts.**

| Design | Longest wait in the story | Drawback |
|---|---|---|
| As it is | 50 s | |
| Pause for at most two heartbeats | 9 s | It only improves the odds |
| That, and a broker that is not short pauses for three heartbeats before it asks, if another is short | 1.2 s, and 0.9 s with real brokers | The others pay for each reservation. [Modifies near the quota](modifies-near-a-quota-starve.md) were answered 3 s late instead of at once |

Neither was kept. Neither gives a bound, and the long pause is what lets many contending brokers get out of step. A bound needs an order among the brokers, such as a claim that is kept through the pause, with the oldest first.

**Test.** `TenantTerms.ASubscribeStillWaitsLongWhileOtherBrokersKeepRetakingTheRoom` is expected to fail.

**Cost.** None, since nothing is fixed.
