# A plain process after a conflating one ended with a stale value

**How it showed.** A key was set to 1, the stream's holders restarted, and it was set to 2. `weir sub --conflate 100ms --count 1` got the 2. The next process did not conflate, and got the 1 and never the 2.

**Cause.** The restart began a new series of IDs, and a bookmark has a mark for each series. Within one, the mark of a value covers those that it replaced. Here it covered only the 2, since the client had never heard of the 1.

**Fix.** An update that is replaced by one of another series keeps its place in the queue, and only its ID is sent, as a `Left` without subscriptions. The client library and the STOMP gateway mark it like an event that has been handled.
Only the last of each publisher's series is sent.

Three other ways were rejected. A mark that covers all older series would lose the events of a stream that returns, or of a restore that takes the series back. Not conflating across series would send a key twice in an interval.
If the edge added the marks when it saves a bookmark, they would be missing when the client closes at a new edge.

**Test.** `test_a_plain_process_gets_no_older_value_that_a_conflating_one_was_spared`, its STOMP twin, and `AckTracker.ASparedEventIsConsumed...`.

**Cost.** A new meaning for one frame, which only clients of 0.3.0 are sent. A queue can hold two updates of a key while it spans two series.

**Found by** an independent check of recorded requests.
