# Signs of life queued up before a throttled publisher's events

**Found by** an independent test of [an earlier fix](busy-or-paused-holder-loses-its-name.md), which caused it.

**How it showed.** While a tenant was over its rate, a client paused its reading for 10 s. Its next event then waited 39 s instead of 1.7 s. If it froze instead, its standby waited as long.

**Cause.** Its empty Publishes were queued like any others, and each took a whole turn among the tenant's channels. Four came each second, and fewer were served.

**Fix.** An empty Publish of a channel that answers probes is dropped if it would have to wait. It has counted as a sign of life by then.

**Test.** `SignsOfLife.DoNotDelayTheNextEvent...`.

**Cost.** A dropped frame also said which answers its publisher had received. So the stream keeps that publisher's refusals until its next frame.
