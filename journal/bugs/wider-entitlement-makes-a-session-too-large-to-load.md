# A wider entitlement made a session too large to load

**How it showed.** A tenant's list of symbols was lengthened. Its stored filters grew beyond the broker's memory, and the tenant was unloaded each time that
they were loaded.

**Cause.** Each filter that does not lie within the entitlement carries a compiled copy of it. Quotas are checked when a filter is offered, and not when it is
loaded again.

**Fix.** Once a session's filters outgrow what was admitted, and the tenant has half of its quota or a quarter of the memory, the rest refer to one shared
program (`Restriction::confine_by_reference`). Filters do not always share it, because the index and the summaries can rule events out only by a copy. A warm
backup leaves such grown filters out, and `explain` counts their compiled size.

**Test.** `TenantTerms.AWiderEntitlementCannotMakeStoredFiltersOutgrowTheirQuota`, `SharedRestriction.IsAppliedToEveryFilterThatRefersToIt` and
`Restriction.AConfinedFilterAcceptsWhatBothDo`.

**Cost.** Eight bytes for each filter. Filters that share the entitlement draw events to their broker that it then rejects.

**Found by** an independent test of tenants.
