# A tenant's bookmarks could fill a broker's memory

**How it showed.** A tenant that was allowed 6,000 sessions opened each with a rank, as a gateway does, and closed it with a
[bookmark](../../src/protocol/client/README.md#ranks) of 16 KiB. Two brokers with a `memory_limit` of 128 MiB then held over 240 MiB each.

**Cause.** Sessions' records cannot be shed, so each tenant has a share of a pool for them. A bookmark was counted in that pool, but
was stored without asking whether there was room. A short bookmark also kept the memory of a longer one that it replaced.

**Fix.** A bookmark that makes a record larger is stored only if its tenant has room in the pool. The session closes either way.

**Test.** `EdgeTest.ABookmarkIsNotKeptBeyondItsTenantsShareOfThePoolForRecords` failed before the fix.

**Cost.** A tenant that has used up its share can get acknowledged STOMP messages again after a DISCONNECT. Nothing is lost, and other
tenants are not affected.

**Found by** a reviewer of the fix for [repeats after a clean DISCONNECT](stomp-acked-messages-repeat-after-clean-disconnect.md).
