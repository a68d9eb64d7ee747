# A move during a load put a session in quarantine

**How it showed.** A drain and its undoing, while a large session was loading, ended the subscriber for "2 brokers lost", although
none had failed. Two end-to-end tests failed now and then for the same reason, when a busy broker was taken for dead.

**Cause.** A primary logged each load as failed in advance, and took that back afterwards. A broker that hands a group over, or is
deposed, can no longer write to it, so every change of primary counted as a death.

**Fix.** The log names the incarnation that began each unfinished load, and whoever reads it finds out what became of that
(`Peers::fate_of`). A load counts only if the broker's port refuses calls or a new process answers them. One whose broker is
running, or announced that it was stopping, is struck out. One whose broker is merely silent does not count.

**Test.** `InterruptedLoads.*` in `tests/sim/stories/quarantine_test.cpp` pauses, cuts off, stops and kills the loading broker.

**Cost.** The note `LoadAttempts` has a new format, and peers have a new frame, `Stopping`. A session with two unfinished loads
may wait up to `heartbeat_timeout` for their brokers to be dialled. A machine that a session makes swap until it falls silent no
longer counts against that session. A firewall that refuses calls looks like a death until the link is back. That cannot be told apart, since
the machine of a killed broker answers in the same way, and `InterruptedLoads.StillCountIfAFirewallRefusesCallsToTheBroker` is expected to fail.

**What failed.** At first every primary judged the deaths afresh. A killed broker that was slow to start again then looked merely silent, and
a session in quarantine was let in early. Now silence does not undo a refused call, and the deaths that led to a quarantine are logged as certain.
For the same reason a session could be handed on once too often, which `shedding_test.py` showed under ThreadSanitizer. So a session with two
unfinished loads now waits up to ten times `heartbeat_timeout` after a failover for a silent broker to answer.

**Later.** Those certain deaths were logged without their brokers, so a quarantine outlasted the firewall that had caused it. They keep their names now, and one that proves to be running is struck out
(`InterruptedLoads.CountNoLongerOnceTheFirewallHasGone`). The note has one more field.

**Found by** the independent review of `6f17164`.
