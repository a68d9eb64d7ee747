# Deleting a tenant dropped another tenant's last values

**How it showed.** Two tenants had `public-names`. One published 1,000 keys, and the other stood in under the same name for one event. `weir tenant delete` of
the second dropped the first one's 999 values, and snapshots did not say `incomplete`.

**Cause.** No value recorded who had published it. A name's whole table was dropped if the tenant that had last opened the name was deleted.

**Fix.** Each value has an owner: the tenant that held the name when the event was applied, with that tenant's count of deletions. Snapshots of the stream store
it. The primary logs the very keys that it drops, so both copies agree whatever they know of owners. A value from format 5 belongs to the name's tenant if
the name is a pseudonym, and otherwise to nobody.

**Test.** `SharedName.DeletingATenantDropsOnlyTheValuesThatItPublished` and `.ASnapshotOfTheStreamKeepsEachValuesOwner`.

**Cost.** Eight bytes of memory for each value, the tenant's name with each value in a snapshot, and a new kind of note, which needs format 6. Values from
format 5 that are nobody's stay until their keys are published again or deleted.

**Found by** an independent test of tenants.
