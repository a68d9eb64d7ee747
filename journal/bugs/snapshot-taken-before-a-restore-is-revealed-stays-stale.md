# A snapshot that is taken before a restore is revealed stays stale

**Status: open.**

**How it shows.** A new session takes a snapshot after a restore, before any running client has reconnected. It shows a value that had been replaced, and is not told when the loss comes to light.

**Cause.** A stream's late notice concerns only sessions that have read across the break. A group's break spares those that are temporary or were made since with `create`.

**Why it is not fixed.** No fix has been built. Telling every session that wants leaves would tell an older one twice, since only epochs show who has been told already.
A snapshot could instead lower its session's `sure_since`, as a replay does.

**Test.** `RestoreFaults.ASnapshotFromBefore...` is expected to fail.

**Found by** an independent check of clients' records across restores.
