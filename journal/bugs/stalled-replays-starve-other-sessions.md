# Replays that could not go on kept others from starting

**How it showed.** Two sessions were replaying the stream of a site that was then cut off. A third fell behind, needed only its
own site's events, and got none until the other site was back.

**Cause.** Only two replay groups run at once, and a group that was waiting for a stream out of reach counted as running.

**Fix.** A group holds no place once all the logs that it is reading have sent nothing for `heartbeat_timeout`. If there are more
than 16 such groups, their members are grouped again, which bounds their memory.

**Test.** `StrandedReplays` in `tests/sim/stories/stalled_flows_test.cpp`.

**Cost.** When the stream comes back, up to about 16 more groups may run at once until they have caught up.

**Found by** the independent review of `6f17164`.
