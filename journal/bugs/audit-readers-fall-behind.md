# The audit could not read its own clients fast enough

**How it showed.** The audit's series `crashes` failed on slow machines, usually in `crowded_edge`, where it gave up waiting for a
woken subscriber's answer. In the record, every client's lines slowed down together, and so did the publishers' requests, which
wait for no broker.

**Cause.** The test was wrong. `crowded_edge` needs about 10,000 lines a second to be recorded. Each client has a reader thread in
one Python process, and each took one shared lock for every line, while the main thread searched all the logs line by line 20
times a second. With 40 endless pipes, that recorded 7,000 lines a second. So the subscribers' output backed up, and a woken one
could never catch up.

**Fix.** A reader records all the whole lines that have come under one lock, and the search of the logs is cheaper. The same
measurement gives 96,000 lines a second. The scenarios, their limits and their seeds are unchanged. A line is still timed after it
is read, but sooner, which leaves the checker less slack.

**Test.** `tests/audit/run --secure --series crashes --seed 505030` is the run that failed.

**Cost.** None for users. The brokers now get the audit's whole load on a slow machine too.

**Found by** the audit.
