# A partition ended a running session

**How it showed.** A subscriber was cut off while its events filled the disks. Its session was ended, it lost every event, and no
publish was refused.

**Cause.** The default was `when_full = "end-sessions"`.

**Fix.** The default is `"refuse-publishes"`. Warnings, alerts, the refusal and `weir tenant add` lead the operator to the session and
to `weir session delete`.

**Test.** `SmallDisks.EndNoSessionByDefault`, and `tests/end_to_end/retention_test.py`.

**Cost.** One absent subscriber can in the end stop all publishing. With `end-sessions`, a broker still cannot tell a client that is
cut off from one that has left.
