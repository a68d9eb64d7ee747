# A broker whose stderr was blocked never started again within its process

**How it showed.** A broker that had been left out of a rebuild of etcd stopped, as it should, but did not start again while nothing read
its log.

**Cause.** The thread that writes the log belonged to one run of the broker, and ending it waits until every line has been written.

**Fix.** That thread now lasts as long as the process serves.

**Test.** `tests/end_to_end/blocked_stderr_test.py`.

**Cost.** None.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
