# A backlog locked other threads out of a C++ client

**How it showed.** While the client's thread worked through a backlog, `modify()` on another thread took 15 s.

**Cause.** The thread held one unfair mutex through all of a turn's callbacks, and took it again before a waiter had
woken.

**Fix.** A client's thread lets go of its lock while it runs or destroys a callback. The core already allowed callbacks
to call it, so the same calls from other threads are safe then. To other threads a request counts as unanswered until
its callback has returned, and destroying a publisher or session still waits for the running callback.

**Test.** `Api.OtherThreadsCallAndTimeOutWhileACallbackRuns` and `Api.DestroyingASessionWaitsForItsCallback`.

**Cost.** Each callback of a threaded client unlocks and locks a mutex. A program can no longer rely on a call to the
library to wait for a running callback.

**Found by** the independent review of `6f17164`.
