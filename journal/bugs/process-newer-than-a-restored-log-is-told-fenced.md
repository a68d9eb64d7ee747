# A process that was newer than a restored log was told `fenced`

**How it showed.** Both holders of a session group were restored from backups. The session's process had been restarted since the backups, and had added a
filter. It ended with `fenced`, though it had no rival. Its next process resumed in silence without that filter. A publisher was told `fenced` in the same way.

**Cause.** [The earlier fix](restored-site-drops-new-events-in-silence.md) noticed a lost request only if the log still named the process that had made it. Here the log named
its predecessor. Claims were random, so it could not tell which of the two had come first.

**Fix.** Fourteen bits of a claim count the holders that the name has had. A process learns its own claim only once that is saved. So if it resumes with a higher count than the
log has, the log has lost something. The process then ends with `data_lost`, and so does its session.

**Test.** `BothDisksAreOld.ASessionsProcessThatTheyLack...` and `.APublishersProcessThatTheyLack...`. `Claim.*` show that a fenced process never has the higher count.

**Cost.** Two claims with the same count now differ by 17 random bits, not 31. Only a deposed primary or a restored log gives out a count again. No format has changed.

**What was left.** The count stops for the rest of a name's life after 16,383 holders, and the process was then told `fenced`, as before. Such a log now waits at its
[saved mark](../saved-marks.md), whatever the count. Only a process that opened the name after the last mark still depends on the count.

**What was rejected.** If the count began again, a fenced process that had been paused for long enough could end a sound session.

**Found by** an independent tester of the fix for restored-site-drops-new-events-in-silence.
