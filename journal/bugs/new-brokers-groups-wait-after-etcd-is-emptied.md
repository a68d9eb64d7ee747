# A broker that joins just before etcd loses writes never founds its groups

**Status: open.**

**How it shows.** Its groups, and so all new sessions, wait for `weir recover --all --empty`.

**Cause.** `Standby::found_log` cannot tell a group that was never founded from one whose placement etcd has lost.

**Why it is not fixed.** No fix has been tried. Founding it regardless would replace a lost group in silence. The rebuild would have to show that every disk took part and none knew the group.

**Test.** `RestoreFaults.ABrokerThatJoinsJustBefore...` is expected to fail. If etcd is not emptied, the group is founded.

**Found by** the developers, while they designed [the listing of names](../names-and-listing.md).
