# Java's erase succeeded after a close, and deleted nothing

**Found by** an independent test of the clients.

**How it showed.** `erase().get()` returned, and the session was still there.

**Cause.** It returned the future that the close had completed.

**Fix.** It fails with `closed` unless the session ends by deletion. `weir_erase` says whether it began one.

**Test.** `erasingAfterClosingFails` in `tests/end_to_end/packages/Cases.java`.

**Cost.** None.
