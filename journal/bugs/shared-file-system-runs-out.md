# Two brokers run the file system that they share out

**How it showed.** Two real brokers with a reserve of 4 MiB shared a file system of 224 MiB, and held 20 to 40 MiB of filters each. Events
for an absent subscriber filled it to the last byte, and when the subscriber came back it did not get them. That happened in two runs of
two, and not in the one run with a reserve of 16 MiB. No loss was seen.

**Cause.** It has not been traced. Each broker keeps room for its own next snapshot, and both may count on the same free bytes.

**Fix.** None yet, and none has been tried.

**Test.** `tests/known_issues/shared-file-system-runs-out`, which is expected to fail.

**Cost.** None.

**Found by** a reviewer of the attempt to fix crowded-broker-stays-full.
