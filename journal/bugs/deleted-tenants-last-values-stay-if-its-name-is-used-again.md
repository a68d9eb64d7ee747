# A deleted tenant's last values stayed if its name was used again

**How it showed.** A tenant with 100,000 keys was deleted, made again a second later, and published one event. Most of the old values stayed for good.

**Cause.** Values were dropped 4,096 at a time, for as long as the name's last holder was a deleted tenant. Opening the name replaced that record.

**Fix.** [A value knows its owner](deleting-a-tenant-drops-another-tenants-last-values.md), so the name's present holder does not matter.

**Test.** `SharedName.ADeletedTenantsValuesGoWhoeverHasTheNameSince`.

**Cost.** None beyond that fix's.

**Found by** an independent test of tenants.
