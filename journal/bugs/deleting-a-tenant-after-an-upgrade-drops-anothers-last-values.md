# After an upgrade, deleting a tenant dropped another tenant's last values

**How it showed.** Under 0.2.0 a vendor opened a public name, an exchange published 1,000 keys under it, and the vendor stood in for one event. After the
upgrade, deleting the vendor dropped all the values.

**Cause.** Format 5 stored no owners. A value was given to the name's last tenant if that was also its first, which does not show that no other had it between.
The guess was also repeated at each restart.

**Fix.** A value is given to the name's tenant only if no other can have published it: under a pseudonym, or if its ID lies beyond the first of the name's last process.
At first only pseudonyms counted, and a review found that too narrow.

**Test.** `SharedName.AValueThatWasStoredWithNoOwnerIsNotTakenForTheHolders` and `.AValueOfFormat5BelongsToTheLastProcessIfItsIdShowsThat`.

**Cost.** A value that an earlier process of a public name had published, when 0.2.0 wrote its snapshot, outlives its tenant's deletion until its key is published again or deleted.
No rule can mend that from the third process on. Format 5 records only a name's first and last tenant, so the same record results whether that tenant published a value or another did in between. Dropping the value
is right in one history and a loss in the other. The claim's count of holders would settle the case of two, but a recovery begins that count again and keeps the values.
`SharedName.AValueOfFormat5StillHasNoOwner...` is expected to fail.

**Found by** an independent test of the fixes for tenants.
