# A cut-off primary trimmed what a later replay was owed

**How it showed.** A stream's primary was cut off, and a replay began at its successor. The old primary came back, and led again. The session was then told `data_lost`,
with 10 of 2,000 events.

**Cause.** The deposed primary went on trimming as `keep` passed, and its copy still counted as complete. Replays had broken the rule that what may once be trimmed always
may.

**Fix.** With `keep`, the backup trims first, and the primary only as far as the backup has reported. No replay begins before what either may have trimmed.
A first fix only had the backup confirm that the primary still led. A primary could then be cut off between a trim and the probe that told of it.

**Test.** `Replaying.APrimaryThatIsCutOffTrimsNothingThatItsSuccessorMayReplay` and `Keeping.APrimaryNeverTrimsBeyondItsBackup`.

**Cost.** With `keep`, trimming comes a heartbeat or two later, and pauses while a stream has no backup.

**Found by** an independent test of the core.
