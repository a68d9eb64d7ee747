# An Open that waited for etcd a second time was charged to nobody

**How it showed.** A tenant opened one publisher's name again and again with an advertisement of 4 MiB, and took gigabytes of a
broker's memory without being shed.

**Cause.** An Open that finds a binding which its log does not know must write that binding again. It kept its advertisement
during this second wait, but counted in `pending_bytes` only during the first.

**Fix.** It counts during every wait, so new Opens are turned away while too many bytes are waiting. Besides, no more of an
advertisement is kept than the parser needs to refuse it as too long.

**Test.** `NameResolverTest.AnOpenThatWaitsForTheDirectoryASecondTimeStillCounts`, with an advertisement of legal size.

**Cost.** None.

**Found by** the independent review of `6f17164`.
