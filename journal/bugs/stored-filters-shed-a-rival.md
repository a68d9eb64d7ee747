# Stored filters got another tenant shed

**How it showed.** With a `memory_limit` of 256 MiB, a tenant stored 2,100 selectors of 60 KB in named sessions, and left. A tenant
with 30,000 ordinary filters was then unloaded three times, both at that broker and at its backup.

**Cause.** A session's record stays in memory at both holders of its group. Unloading a tenant frees no record, so the next heaviest
tenant followed. A backup counted its records in no tenant's weight.

**Fix.** Records whose sessions are not open at a broker no longer count as memory in use there. They have a limit of their own instead
(`StoredBytes`): the records that a broker leads share a pool of a quarter of `memory_limit`, and a tenant may add to its records only
while they take less than is left of the pool. A change counts from when it is admitted. A record gives memory back as its selectors are
removed, so that a tenant can make room. No tenant counts for more than half of the pool against the others, although a failover can bring
it more.

**Test.** `StoredSelectors.*`, `StoredBytes.*`, `Selectors.GiveMemoryBackOnceManyHaveBeenRemoved` and
`LoadMonitorTest.BlamesNobodyForTheRecordsOfSessionsThatAreNotOpenHere`.

**Cost.** A tenant can store selectors for an eighth of `memory_limit` at one broker, and less beside others that have stored much.
`--max-filter-bytes 0` lifts that, and with it the protection of others from that tenant. `shedding_test.py` fills a broker with
long selectors, so its tenants now have that option. A broker may hold up to half of `memory_limit` beyond the limit. If failovers bring it
more records than that, the rest counts as in use, since shedding a tenant does less harm than being killed.

**What failed.** Counting the records in their tenant's weight had it refused and unloaded first at the primary, but freed nothing.
In the first version of the pool, a tenant that had filled its share was still refused after it had removed most of its subscriptions.
And one that had filled its share at two brokers took the whole pool when one of them failed.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
