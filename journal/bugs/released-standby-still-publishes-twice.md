# A standby of 0.2.0 still publishes twice when public names are given

**How it showed.** With the released client, the subscriber got the numbers 1 to 5 twice.

**Cause.** [The fix](standby-publishes-twice-when-public-names-are-given.md) needs the client to quote its name's spelling, which that client does not.

**Fix.** None yet. A broker could refuse the instances that stood by when the right changed, but would miss one that was reconnecting.

**Test.** `test_a_released_standby_is_ended_by_a_change_of_public_names` is expected to fail.

**Cost.** None.

**Found by** an independent test of that fix.
