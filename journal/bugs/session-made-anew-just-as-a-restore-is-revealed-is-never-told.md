# A session that was made anew just as a restore was revealed was never told

**How it showed.** Subscribers were restarted during a cold restore, while others ran through it. Up to 25 of 60 sessions that were newer than the backup began afresh in silence.

**Cause.** A new session counted as sure of its group's known breaks, since a lost name would have been refused. But names count as lost only a moment after the break is logged, and a request could be under way meanwhile.

**Fix.** The group's primary refuses unknown names until its break has been reported. A binding also records the last report that its writer knew of, and one from before the latest does not show that the name is free.

**Test.** `Restore.IsToldToSessionsThatAreMadeAnew...`.

**Cost.** One more field in a binding, once there has been a break.

**Found by** an independent check of clients' records across restores.
