# A fenced subscriber came back after a noticed restore, and hid a lost filter

**How it showed.** A frozen process woke after a restore that had undone its successor's takeover and change. It went on, and the session's next process was not told either.

**Cause.** A process whose receipt was in the group's history was taken to prove that its session lacked nothing.

**Fix.** That rule is gone. A break puts every session of the group in doubt.

**Test.** `Restore.AFencedProcessDoesNotHide...`.

**Cost.** Running sessions that lost nothing must accept the gap too.

**Found by** an independent check of clients' records across restores.
