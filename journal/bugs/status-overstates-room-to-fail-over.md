# Status overstated the room for a failover

**How it showed.** It was found by reading. `weir status` exited 0 although the loss of a host, or of a broker, would have left a log with
no room for its second copy.

**Cause.** The check lost one broker at a time, and gave each broker's free space to it alone, even where several share a file system.

**Fix.** Each broker reports its host and its file system. The check also loses each host, and takes all copies on one file system from one
sum.

**Test.** `RoomToFailOver.*` in `src/admin/status/health_test.cpp`.

**Cost.** Status exits 1 sooner. A broker's report has the new fields `host` and `file_system`.

**Found by** a developer who was reading the code.
