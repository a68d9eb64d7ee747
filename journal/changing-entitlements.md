# Changing an entitlement without losing data by surprise

Adding one long name to an entitlement [ended all the tenant's sessions](bugs/adding-a-long-name-to-an-entitlement-destroys-every-session.md).

## Deciding what is wider

| Option | Outcome |
|---|---|
| Compare terms, and trust hashes | Rejected by reading. The hash has 56 bits and no secret, and a tenant's filter that passed for lying within the entitlement would escape it. It also does nothing for `NOT IN`, string ranges or large integers |
| Expand both to alternatives of real values | Rejected by reading. The expansion is exponential, so it would need a limit that ordinary entitlements can meet |
| Compare the two trees, with each set or range as a list of spans | Chosen. It is complete for wider sets and ranges, fewer conjuncts and more alternatives, and never proves a falsehood |

Tests on one attribute are merged only in the premise's ANDs and the conclusion's ORs. Merging everywhere looks stronger, but is not: once two of the conclusion's conjuncts have been
intersected, neither of the premise's conjuncts that they came from implies the result alone.

The same proof spares a filter its copy of the entitlement.

## What is not proved wider

The broker refuses it unless the order says `end_sessions`. Refusing only if the tenant has sessions was considered. No broker knows that exactly, a session can be made
meanwhile, and a script would work or fail by chance. So the refusal does not depend on it.
