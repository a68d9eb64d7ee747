# After an upgrade, deleting a tenant dropped another tenant's last values

**How it showed.** Under 0.2.0 a vendor opened a public name, an exchange published 1,000 keys under it, and the vendor stood in for one event. After the
upgrade, deleting the vendor dropped all the values.

**Cause.** Format 5 stored no owners. A value was given to the name's last tenant if that was also its first, which does not show that no other had it between.
The guess was also repeated at each restart.

**Fix.** Only a value under a pseudonym is given to the name's tenant, since no other can use that name.

**Test.** `SharedName.AValueThatWasStoredWithNoOwnerIsNotTakenForTheHolders`.

**Cost.** A value that a snapshot of format 5 holds under a public name outlives its tenant's deletion, until its key is published again or deleted.
No rule can mend that. Format 5 records only a name's first and last tenant, so the same record results whether that tenant published a value or another did in between. Dropping the value
is right in one history and a loss in the other. `SharedName.AValueOfFormat5StillHasNoOwnerThoughOnlyOneTenantPublished` is expected to fail.

**Found by** an independent test of the fixes for tenants.
