# A deleted tenant's publishers still count

**How it showed.** A tenant that was deleted and made again began with its predecessor's names counted toward `--max-publishers`.

**Cause.** Streams keep every name for ever, and count them by the tenant's name.

**Fix.** None yet. A name holds the record that keeps its event IDs from being used again.

**Test.** `TenantTerms.ADeletedTenantsPublishersStillCountAgainstItsSuccessor` is expected to fail.

**Found by** a review of the documents and the journal.
