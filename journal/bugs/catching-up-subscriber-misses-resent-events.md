# A subscriber that was catching up missed events that had been sent again

**How it showed.** One holder lost its disk as the other crashed. The publisher sent eleven events again and they were
acknowledged, but a subscriber that was catching up got only the last, and was told nothing.

**Cause.** The edge had buffered the last event from the log as it was, and joined that to a replay of the log as it became,
which lacked the other ten. The client then took those for repeats.

**Fix.** No event leaves its stream until both disks have it ([the same fix](lost_disk_keeps_order.md)).
`flushes_before_delivery=1` remains as an option, is not mended, and is documented as able to lose events.

**Test.** `ADiskIsLostAsItsPartnerCrashes.AndASubscriberThatIsCatchingUpMissesNothing`.

**Cost.** Delivery waits for the slower of the two flushes.

**Found by** the independent review of `6f17164`.

**Since then.** `flushes_before_delivery` is gone, so delivery always waits for both disks. See [no-unsafe-modes](../no-unsafe-modes.md).
