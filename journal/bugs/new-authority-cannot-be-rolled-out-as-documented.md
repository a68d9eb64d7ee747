# A new authority could not be brought in as documented

**How it showed.** The first machine that was restarted with the new authority could reach nobody.

**Cause.** The manual said only to restart. Every machine must trust the new authority before any shows a certificate from it.

**Fix.** The manual gives the three steps, which the product already allowed. Replacing the authority in one step still needs all machines restarted together.

**Test.** `test_a_new_authority_is_brought_in_one_machine_at_a_time`, which follows the manual. It needed no change to the code.

**Cost.** None.

**Found by** an independent test of the operator's tools.
