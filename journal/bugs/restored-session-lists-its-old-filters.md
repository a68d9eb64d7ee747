# A restored session listed its old filters, with no error

**How it showed.** After a restore that the cluster knew of, `weir sub --resume --list` showed the backup's filters and exited 0. `weir session show` gave no sign of doubt either.

**Cause.** Such a session is opened, so that it gets the backup's events [before it is told](restored-session-gets-events-under-old-filters.md). Changes and a close wait for that notice, but a listing did not.

**Fix.** A listing stops the session at once, with the same notice. Its events stay for the process that accepts the gap. Operators see its state as "in doubt".

**Test.** `test_a_restored_session_is_told_in_place_of_a_listing_of_its_old_filters`.

**Cost.** A process that lists, as a resumed STOMP subscription does, is told before the backup's events, and again if a stream has lost some.

**Found by** an independent check of clients' records across restores.
