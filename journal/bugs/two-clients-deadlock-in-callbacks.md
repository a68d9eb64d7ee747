# Two C++ clients deadlocked in each other's callbacks

**How it showed.** A bridge that republished from one client's callback, and confirmed from the other's, stopped for
good.

**Cause.** Each thread held its own client's mutex during callbacks, and every call took the mutex of the client that it
was made on.

**Fix.** A client's thread lets go of its lock while it runs or destroys a callback. The core already allowed callbacks
to call it, so the same calls from other threads are safe then. No call waits for a client's thread from inside any
callback. Destruction has to, so it consults a graph of which thread waits for which, and does not wait if that would
close a cycle.

**Test.** `Api.TheCallbacksOfTwoClientsMayCallAndDestroyEachOthersPublishers`.

**Cost.** In a callback, `publish()` on another client now returns `Queued::full` when the window is full, and `flush()`
returns `unavailable`. That is what the documents said, but these calls used to wait.

**Found by** the independent review of `6f17164`.
