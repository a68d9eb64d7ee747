# A machine that is replaced at its own address is not counted by a revocation

**How it showed.** By reading, and in the simulator. If the old machine still runs and cannot reach etcd, it goes on admitting a revoked credential to whoever can reach it.

**Cause.** Only a change of address leaves a trace in the membership.

**Fix.** Each process records in etcd the id of its folder, and its listener: the kernel's boot, the network namespace and the address. Two processes can share neither. If both differ from the last record, nothing
shows that the last process has stopped, and the membership lists it as a former machine.

**Test.** `Identity.AMachineThatIsReplacedAtItsOwnAddress...` and `Identity.NeitherARebootNorAnEmptiedFolder...`.

**Cost.** One confirmed write at each start. After a disk was changed with a reboot, changes to tenants exit 1 until `weir drain --stopped`. Counting every empty start would have done that after a mere emptying too.

**What remains.** [A later fix](replacement-at-the-same-address-is-forgotten.md) covers copies of the folder and an emptied etcd. Having a cut-off broker stop admitting would take `weir status` from the operator who needs it.

**Found by** a review of the documents and the journal.
