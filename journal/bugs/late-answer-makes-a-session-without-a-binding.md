# A late answer from etcd could make a session without a binding

**How it showed.** Only in a unit test. It was not shown with real brokers or in the simulator.

**Cause.** A broker writes a name's binding before it makes the session, and the answer may take five seconds. If its session group moved away and back in
that time, the other primary could have had the binding deleted, for example for `weir session delete`. The broker still made the session. A later process
would have found no binding, and could have been given a second, empty session. An invitation was already void in a later epoch, but it took its epoch
from the time of the answer, and not from the time of the write.

**Fix.** A write of a binding counts only in the epoch in which it was asked for. Otherwise the client is told to try again.

**Test.** `NameResolverTest.ABindingThatWasWrittenInAnEarlierEpochIsNotUsed`.

**Cost.** One more try for a new name whose log changes its primary or its backup while the name is being bound.

**Found by** a reviewer of the fix for [deposed-edge-unbinds-a-live-session](deposed-edge-unbinds-a-live-session.md), by reading.
