# Retired or replaced grantors went on granting a lease

**How it showed.** A stream's holders were cut off with the brokers that renew [its lease](../site-lease.md). Those were retired or replaced, and `weir recover` gave the stream up. It went on acknowledging events, which were lost.
Replacing only the primary had the same effect.

**Cause.** A recovery asked names, and not machines. A replacement truthfully said that it had not heard from the primary, a retired grantor was not counted, and the primary's replacement was taken to have shut its predecessor out everywhere.

**Fix.** A machine that the recovery cannot ask may be granting, until an operator records it as stopped. That does not hold for one that the primary knows to be gone. The placement already drops retired grantors, and now also sums up which machines have their names.
A holder that was replaced at its own address no longer answers for its predecessor either. If the holders know of no third broker, and both were retired or replaced, one must be recorded as stopped.
At first a replacement with any entries did answer. An independent test gave it a backup of its folder, and lost events again. Now no holder answers while it has a former machine that may be running.
That test's script passes, and `CutOffGrantors.StillCountIfTheBackupsReplacement...` was seen failing. So after a restore at new addresses, too, a recovery waits for the lease, which took 37 s, and may need `weir drain --stopped`.

**Test.** `CutOffGrantors.*`, `GivenUpSite.IsKeptIfItsOnlyTwo...` and `HoldersThatNeedNobodysWord...`.

**Cost.** Such a recovery is refused until `weir drain --stopped`, also in a cluster without security. A placement has one more field, and is written again when a grantor is replaced.

**What remains.** If an operator records a running machine as stopped, no fix is possible. The holders see just what they see while etcd is down, and the recovery just what it sees if they are destroyed.

**Found by** the developers, while they designed the lease. A review of the code then found the case of the primary.
