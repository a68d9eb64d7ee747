# A conflating subscriber escaped its time limit and filled the disks

**How it showed.** A tenant with `--max-lag` of 5 s ran `weir sub --conflate 1h`. No stream was trimmed, and publishes were refused for the rest of the hour.

**Cause.** No checkpoint passes a conflation queue that has anything in it, and `Retention` blamed a session only while the edge waited for its client. Only the library capped the interval.

**Fix.** The broker refuses a new process whose interval is over an hour, or over the limit that the operator has set. If the limit is lowered later, the session's lag counts toward it. Sending the queue early would have broken the promise of one event in each interval. Blaming every queue would have ended healthy sessions, such as a temporary one with an interval of ten minutes.

**Test.** `Keyed.AnIntervalBeyondTheTimeLimitIsRefused` and `Keyed.AnIntervalCountsAgainstATimeLimitThatIsLoweredBelowIt`.

**Cost.** Such programs must shorten their interval. Without a limit, a session may still hold the streams back for up to an hour.

**Found by** an independent test of keys and replay.
