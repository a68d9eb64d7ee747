# Giving up a site of a secure cluster only says "cannot connect"

**Found by** an independent test of the operator's tools.

**How it showed.** A secure cluster was started without a site that had two witnesses. `weir recover --site` said "cannot connect", and not the command that the runbook says it prints.

**Cause.** That command comes from a broker. A secure broker that has not used etcd knows no tenants, so it admits nobody, and only logs it.

**Fix.** If no broker answers, `weir recover --site` itself names `weir rebuild-etcd --plan`, and says when it is needed. It cannot list the site's brokers:
a broker would have to tell their names to a client whose credential it cannot check.

**Test.** `test_site_names_the_way_past_secure_brokers_that_admit_nobody` in `recover_command_test.py` follows the advice until the site is given up.

**Cost.** None.
