# Stored filters get another tenant shed (open)

**How it showed.** With a `memory_limit` of 256 MiB, a tenant stored 2,100 selectors of 60 KB in named sessions, and left. A tenant
with 30,000 ordinary filters was then unloaded three times, both at that broker and at its backup.

**Cause.** A session's record stays in memory at both holders of its group. Unloading a tenant frees no record, so the next heaviest
tenant follows. A backup counts its records in no tenant's weight.

**Fix.** None yet. The records must either leave memory or be held to a share of `memory_limit`.

**Test.** `ChangePipelineTest.NoTenantIsShedForTheStoredFiltersOfAnothersAbsentSession` and
`tests/known_issues/stored-filters-shed-a-rival`. Both are expected to fail.

**Cost.** None.

**What failed.** Counting the records in their tenant's weight has it refused and unloaded first at the primary, but frees nothing.
