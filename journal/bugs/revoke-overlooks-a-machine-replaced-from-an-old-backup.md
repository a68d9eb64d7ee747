# `weir tenant revoke` overlooks a machine that was replaced from a backup of 0.2.0

**Open, with no test in the project. Found by** an independent test of the fixes to machines' identity.

**How it showed.** A machine was cut off, and etcd was emptied. A new machine took its address with a backup from before the upgrade. `weir tenant revoke` exited 0, and the old machine still accepted the credential.

**Cause.** `HolderRecord::work` takes any folder of an earlier release for the recorded holder, so that an upgrade leaves no former machine. A copy of such a folder looks the same.

**To try.** Have the membership say that holders have been recorded, and make that allowance only until then.

**Cost.** None, since nothing is fixed.
