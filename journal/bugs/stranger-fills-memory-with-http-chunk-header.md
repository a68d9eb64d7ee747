# One HTTP connection took gigabytes

**How it showed.** A caller with no credential began a chunked body, and never ended the line with the first chunk's size. The
broker kept all that came.

**Cause.** Chunk headers and trailers counted toward no limit, and the input buffer had none of its own.

**Fix.** As for [the trailer](stranger-crashes-broker-with-http-trailer.md). A connection now holds at most a head of 8 KiB, a
body of 1 MiB and one read.

**Test.** `HttpServer.StopsReadingAChunkHeaderThatNeverEnds`.

**Cost.** The same.

**Found by** the independent review of `6f17164`.
