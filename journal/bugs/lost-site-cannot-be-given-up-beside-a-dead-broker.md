# A lost site could not be given up beside a dead broker

**How it showed.** `weir recover --site c` said to retire the dead b3 first, and `weir drain b3 --retire` waited for site c's logs.

**Cause.** A drain waited out every problem in the cluster, whoever had a part in it.

**Fix.** A dead broker is spare once etcd names other holders for every log that is in trouble.

**Test.** `test_a_dead_broker_that_holds_nothing_can_be_retired_while_a_site_is_down`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
