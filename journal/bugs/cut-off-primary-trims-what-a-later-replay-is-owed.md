# A cut-off primary trimmed what a later replay was owed

**How it showed.** A stream's primary was cut off, and a replay began at its successor. The old primary came back, and led again. The session was then told `data_lost`,
with 10 of 2,000 events.

**Cause.** The deposed primary went on trimming as `keep` passed, and its copy still counted as complete. Replays had broken the rule that what may once be trimmed always
may.

**Fix.** With `keep`, a primary trims only what was already unneeded when its backup last confirmed that it leads.

**Test.** `Replaying.APrimaryThatIsCutOffTrimsNothingThatItsSuccessorMayReplay`.

**Cost.** With `keep`, trimming comes a heartbeat later, and pauses while a stream has no backup.

**What is not covered.** A primary that is short of room may be cut off between a trim and the probe that tells its backup. A successor with more room could then begin a
replay within that one step.

**Found by** an independent test of the core.
