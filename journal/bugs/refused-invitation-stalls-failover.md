# A broker that declined a log stalled its failover

**How it showed.** A site that had been given up came back with its disks. After one more crash, some session groups never got a
second copy, although seven brokers were up.

**Cause.** The logs had been recovered at epochs below those on the returning disks, so those brokers declined every invitation.
They were the first choice, and were chosen again after each refusal.

**Fix.** A learner that goes on declining for `heartbeat_timeout`, or does nothing for four times as long, is passed over in
failovers and in planned moves. It is tried again when no other broker is left, with twice the patience. A forced recovery also
skips a thousand epochs, so that a returning copy counts as old.

**Test.** `Learner.IsPassedOver...`, `Learner.IsTriedAgainIfThereIsNoOther` and `ForcedRecovery.IsRefusedOnAFormerHolder`.

**Cost.** Each broker that declines adds about 0.7 s to a failover. A log may stay off its preferred broker for up to 32 times
`failback_delay`.

**Found by** the independent review of `6f17164`.
