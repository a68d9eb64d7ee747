# Giving up one site emptied the logs of another

**How it showed.** Site c was lost, and site b was only switched off. Both were left out of a rebuild of etcd. `weir recover --site c` then started b's logs afresh too, although both of their copies came back.

**Cause.** The command ran `recover --all --empty`. It relied on its check that no other broker was down, which passes over retired ones.

**Fix.** It reads each waiting log's placement, and touches only a log that the site held. It refuses one whose other holder is an absent broker of another site. A rebuild without both holders leaves no placement, and then every absent broker counts as a holder.

Judging by the group's home alone was not chosen: a group of a site that was given up lives elsewhere, so repeating the command later would have emptied it again.

**Test.** `GivingUpASite.*`, and `test_giving_one_site_up_leaves_the_logs_of_another_that_is_away`.

**Cost.** After such a rebuild, a cluster with a retired broker in another site needs `weir recover --all --empty`. The refusal says so.

**Found by** an independent test of the operator's tools.
