# Stored filters crowd a small disk, and publishes are refused

**How it showed.** The reproduction of [a tenant that escaped its time limit](subscriber-that-is-never-at-fault-fills-disks.md) fails in
about one run of five. In the failure that was examined, the session had been loaded at once and was live, so it held nothing back. Still
one or two publishes in a hundred were refused with `disk_full`, for as long as the run lasted.

**Cause.** Its 30 MB of selectors take half of the 64 MiB that each of its two holders may use, and more while a snapshot is written. Those
brokers are full again and again, and their logs move away and back every five seconds or so. With small selectors nothing is refused.

**Fix.** None yet, and none has been tried. A stream would have to stay away from a broker whose room is mostly taken by filters.

**Test.** `tests/known_issues/stored-filters-crowd-a-small-disk`, which is expected to fail.

**Cost.** None.

**Found by** the developers, who traced a failure of that reproduction.
