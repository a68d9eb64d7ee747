# A STOMP bookmark forgot one of a publisher's series

**How it showed.** On a real cluster, a durable STOMP subscription was owed events of one publisher in two series, because a stream had been
left out of a rebuild of etcd and had returned. The client acknowledged some of each and got the RECEIPT for its DISCONNECT. For about nine such clients in ten, the next
connection got those of the first series again.

**Cause.** [A bookmark covers only the series that it names](returning-stream-is-taken-for-repeats.md), but it kept one mark for each
publisher, so a message of another series replaced it.

**Fix.** A bookmark keeps a mark for each series of each publisher.

**Test.** `Bookmark.CoversEachSeriesOfAPublisher`.

**Cost.** Each further series takes a line of the bookmark's 16 KiB. The format is the same.

**Found by** an independent tester of the fix for a returning stream.
