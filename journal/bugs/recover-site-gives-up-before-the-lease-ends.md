# `weir recover --site` gave up before a silent site's lease had ended

**How it showed.** A site had lost power. The command exited 1 after 30 s with "the order took too long to arrive", and the site's streams stayed down. No release had this.

**Cause.** [The lease](given-up-site-acknowledges-events-that-nobody-gets.md) makes the broker refuse with `unavailable` for 65 s. The command was meant to make a new order each time,
but the layer beneath it repeated the same one, which expires after 8 s. The simulator gives orders without that layer.

**Fix.** That refusal now goes straight back to the code that makes the order.

**Test.** `test_the_command_waits_out_the_lease_of_a_site_that_is_silent` in `sites_test.py`.

**Found by** an independent test of the fixes to recovery.

**Cost.** The command may run for as long as the lease, which is 65 s.
