# A replay silently omitted what version 0.1.0 saved

**How it showed.** Five events were saved by 0.1.0 and five after an upgrade. A replay from before the first got the last five, and no error.

**Cause.** Events of 0.1.0 have the time 0, which the search took for earlier than any start.

**Fix.** The first primary after the upgrade logs its time as that of the last event. A start that is no later is refused with `data_lost`. Version 0.2.0 logged no such
time, so where it did the upgrade, a start is refused if an event without a time comes directly before it.

**Test.** `test_a_replay_from_before_events_had_times_is_refused`.

**Cost.** None.

**If 0.2.0 has trimmed them.** That upgrade stopped every broker, so later IDs begin at about its time of day. A start before the first such ID is refused
(`test_so_it_is_if_the_second_release_has_trimmed_them`, `test_so_it_is_if_another_name_has_published_since`).
That can [refuse a sound start](replay-of-kept-events-is-refused-after-an-upgrade-from-0.2.0.md).

**Found by** an independent test of keys and replay.
