# One burst of events unloaded every tenant with costly filters

**How it showed.** Eight honest tenants at one broker each had 300 filters that every event reached. A burst of 1,000 events got all eight
unloaded, although each had done far less than the quarter of a second that it may have at once.

**Cause.** There were two. The fix for [several tenants taking all the time](several-tenants-take-all-the-time.md) cut each tenant's share of
matching by raising the price of its work. That also cut what it may have at once, to a quarter with eight tenants.

The other was older. A tenant that uses up a turn is charged in advance for the events that are left, at its work for each event so far. But
events are matched in groups of up to 128, and the turn can end after the first of a group has been delivered. The work for the whole group was
then taken for the work of one event. One tenant was charged 2.4 s for events that took about 50 ms.

**Fix.** The price stays the same, and a tenant whose share is cut earns its credit back more slowly instead. The work for each event is
worked out from all the events that were matched, whether or not they were delivered.

**Test.** `ManyTenants.AreNotBlamedForABurstOfWhichEachCouldHaveHadItsPartAlone` and
`DispatcherTest.ATenantIsChargedForABurstAboutWhatItsFiltersWouldTake`.

**Cost.** Tenants that overload a broker together are unloaded later, since each first spends its own quarter of a second. Twenty of them
last about 8 s in `ManyTenants.AreBlamedIf...`, and not 2 s as before.

**What failed.** With only the first cause fixed, the eight tenants were still unloaded. They still are by a burst of 2,500 events, which takes
each beyond its own quarter of a second, and would unload it without the other seven too.

**Found by** a reviewer of the fix for several tenants taking all of a broker's time.
