# A machine that is replaced at its own address is not counted by a revocation

**How it showed.** By reading, and in the simulator. If the old machine still runs and cannot reach etcd, it goes on admitting a revoked credential to whoever can reach it.

**Cause.** Only a change of address leaves a trace in the membership.

**Fix.** None yet. To the cluster, a new machine beside a silent old one looks just like the same machine with an emptied disk. Counting every empty start would make each revocation after
a changed disk fail until `weir drain --stopped`. Having a cut-off broker stop admitting would take `weir status` from the operator who needs it. Neither is built.

**Test.** `Identity.AMachineThatIsReplacedAtItsOwnAddressIsNotYetListedForRevocations` is expected to fail.

**Cost.** None.

**Found by** a review of the documents and the journal.
