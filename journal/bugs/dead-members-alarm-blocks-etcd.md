# A dead member's alarm blocked etcd for good

**How it showed.** An alarm of NOSPACE stops all writes, and stayed if the member that raised it had died or been replaced.

**Cause.** Each watchdog withdrew only its own member's.

**Fix.** A member with room also withdraws those of members that are not listed or do not answer. One that returns full raises its alarm again.

**Test.** `test_the_alarm_of_a_member_that_has_been_replaced_is_withdrawn`.

**Cost.** None.

**Found by** a review against the behaviour of etcd, OpenSSL and systemd.
