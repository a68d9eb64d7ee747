# A stream stopped being trimmed after a group was restored

**How it showed.** It was found by reading. A stream that had recorded a replay ignored the reports of a session group that had been restored to an earlier epoch.

**Cause.** Reports were ordered by the group's offsets, which a restore takes back.

**Fix.** They are ordered by its LogPosition, which begins with the id of the log's last start.

**Test.** `GroupLowWatermarks.ARestoredGroupIsHeardThoughItsOffsetsHaveGoneBack`.

**Cost.** Ten bytes in each report.

**Found by** the developers.
