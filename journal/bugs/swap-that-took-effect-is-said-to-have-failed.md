# A swap that had taken effect was said to have failed

**Found by** reading etcd's guide to maintenance. It applies the transaction that crosses its quota, and then answers that it has no space.

**How it showed.** A mock member refused a batch in that way. Each swap was sent again by itself, met its own value, and was answered "not swapped". A real member raises an alarm at once and then
refuses every write, so it takes a swap that arrives before the alarm. A transaction that is sent again after a lost answer had the same outcome, and that is common when a member dies.
[An earlier entry](../etcd.md) had left it to the callers, though the interface promised otherwise.

**The callers.** Placements, saved marks, ranks and the rebuild read the value or try again, and came to no harm. Three took the answer at its word. `NameResolver` did not count a publisher's name against its
quota, and left a binding that no session used. `TenantRegistry` applied an edit to the record that had it already. `weir init` said that the cluster existed.

**Fix.** A swap that has been part of an earlier transaction, and then fails, is answered "not reached". That means "it may have happened", which every caller must handle anyway.

**Not chosen.** Comparing the value with our own: two brokers may write the same bytes, and ours may have been overwritten since. The revision of the writer's own key would settle some cases, but not those.

**Test.** `Transactions.DoNotSayThatASwapFailed...`.

**Cost.** A swap that really lost a race just then takes one more round trip to learn so.
