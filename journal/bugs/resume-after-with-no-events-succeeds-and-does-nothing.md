# A publisher with no events closed before its Open was answered

**Found by** an independent test of the clients.

**How it showed.** `weir pub --resume-after 41 < /dev/null` exited 0 and changed nothing. A bad name or credential went unreported in the same way.

**Cause.** Closing waited only for events.

**Fix.** In every client, `close` and `flush` also wait for the answer to the Open. A standby may close once it has been told to stand by, unless it has a
`resume_after` still to save.

**Test.** `ClosingUnopened.*`, and `test_success_is_reported_only_for_what_a_broker_has_stored` in `tests/end_to_end/client_rules.py`.

**Cost.** While no broker can be reached, such a close waits.
