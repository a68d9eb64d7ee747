# Narrowing an entitlement opened the past to replays

**How it showed.** A tenant was widened from north to north, south and east, and then lost east. A replay now had all of south from before the widening.

**Cause.** Any change that was not a widening cleared the list of earlier entitlements.

**Fix.** The list is kept at every change. One that takes some events away and adds others is recorded in it too, with the streams' offsets. One that is proved
only to take away needs no record, since the present entitlement applies to every event. Each record now has its version.

**Test.** `EntitlementHistory.NoChangeOpensThePast`.

**Cost.** A change that both adds and takes away waits for every stream. One that only takes away still does not.

**Found by** an independent test of tenants.
