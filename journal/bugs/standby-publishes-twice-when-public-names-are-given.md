# A standby publishes twice when public names are given

**How it showed.** The holder is ended by the change of right, and its standby goes on under the name's other spelling.

**Cause.** Sequence numbers belong to the name as the cluster spells it.

**Fix.** None yet. The standby should be ended as the holder is.

**Test.** `test_a_change_of_public_names_ends_a_standby_as_it_does_the_holder` is expected to fail.

**Cost.** None.

**Found by** an independent test of the clients and tenants.
