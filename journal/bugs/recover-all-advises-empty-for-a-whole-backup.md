# `weir recover --all` advised `--empty` for a whole backup

**Found by** an independent test of [the fix to leases](replaced-grantors-go-on-granting-a-lease.md), which brought it out.

**How it showed.** Two holders were restored after a reboot. The command ended with "no whole copy ... add --empty", though it needed only `weir drain --stopped`. Following that advice destroyed the backup's last values.

**Cause.** It dropped a holder's refusal, whatever its reason, for any log that seemed to have no current copy.

**Fix.** Only a refusal with `data_lost` leads to that advice. Any other is the command's outcome.

**Test.** `test_all_does_not_advise_empty_for_a_copy_that_only_waits_for_an_order`. The first reproduction passes.

**Cost.** None.
