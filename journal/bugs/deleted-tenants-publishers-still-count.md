# A deleted tenant's publishers still count

**How it showed.** A tenant that was deleted and made again began with its predecessor's names counted toward `--max-publishers`.

**Cause.** Streams keep every name for ever, and counted them by the tenant's name.

**Fix.** A name's record has its tenant's count of deletions too. Names, and the refusals that are kept for them, are counted by both.

**Test.** `TenantTerms.ADeletedTenantsPublishersDoNotCountAgainstItsSuccessor`.

**Cost.** A new field in the record. A name in a snapshot of format 5 counts against the first tenant of its name only.

**What is left.** The names still took [their streams' room](deleted-tenants-names-fill-the-streams.md).

**Found by** a review of the documents and the journal.
