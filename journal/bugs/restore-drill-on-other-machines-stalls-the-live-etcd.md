# A restore drill on other machines stalled the live etcd

**How it showed.** A backup was started on spare machines. Its etcd members called the real ones as their namesakes, and those committed nothing, or panicked.

**Cause.** etcd takes its identity and its peers from its data, and the launcher started it on data from another address.

**Fix.** The launcher notes its address in the data folder. Data from another address is set aside if the plan's other members have a leader, and refused otherwise. A backup that an earlier release made has no such note, and is still started.

**Test.** `test_a_copy_of_a_members_data_does_not_start_at_another_address`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
