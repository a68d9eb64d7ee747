# Tenants that acted together escaped their time limits

**How it showed.** Six tenants at one broker each made a session that takes minutes to load, and reconnected together. After 150 s, with a
time limit of 10 s, all six sessions still kept the streams from being trimmed. One such tenant alone had its session ended within 20 s.

**Cause.** The fix for [several tenants taking all the time](several-tenants-take-all-the-time.md) excused the whole of a session's wait
whenever other busy tenants had cut its share to a half or less. Each of the six was the others' excuse.

**Fix.** Only the extra wait is excused. If a crowd makes the wait six times as long, one round in six counts. So a session that is being
loaded is charged about what it would have been charged at a quiet broker.

**Test.** `RetentionTest.TimeForWhichASessionWaitsBecauseOtherTenantsAreBusyIsChargedOnlyInPart` and `.ASessionThatWouldLoadWithinItsLimit...`.

**Cost.** Six such tenants can still hold the streams for about six times their limit. A session that is behind, and whose tenant goes on
making more changes than its cut share allows, is charged a part of that time even if the whole share would have been enough.
Charging the whole wait would end an honest session because others are busy, and so drop acknowledged events. The broker cannot tell six honest tenants from six that collude.
`RetentionTest.BusyTenantsStillStretchEachOthersTimeLimits` is expected to fail.

**Found by** a reviewer of the fix for several tenants taking all of a broker's time.
