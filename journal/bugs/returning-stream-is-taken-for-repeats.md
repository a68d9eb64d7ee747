# The backlog of a stream that returned was dropped as repeats

**How it showed.** On a real cluster, a publisher sent five events that absent sessions were owed. Both holders of its stream were left out of a
rebuild of an emptied etcd. The publisher was made again in another stream and sent five more, and then the holders returned with all their data.
Two of three sessions got only the last five, and were not told.

**Cause.** [The new record's IDs begin at a higher multiple of 2<sup>48</sup>](publisher-made-again-reuses-its-ids.md). A session replays each stream
separately, so it may get those first. The client kept one highest number for each publisher, and took the earlier events for repeats.

**Fix.** The client library keeps the highest number of each series, that is, of each multiple of 2<sup>48</sup>. A STOMP bookmark covers only
the series that it names.

**Test.** `EtcdLossWithAnEarlierBacklog.DeliversItThoughNotYetInOrder`, `Subscribing.TakesNoEventForADuplicateOfOneInAnotherSeries` and
`Bookmark.DoesNotCoverAnEarlierSeries`.

**Cost.** One more comparison for each event that a client reads, which was not measured. The rule for clients in [wire.md](../../docs/internals/wire.md#what-a-client-must-do) has
changed, and a client that keeps the old rule still drops those events. A bookmark now has
[a line for each series](stomp-bookmark-forgets-a-series.md).

**What remains.** The earlier events may arrive after the later ones, which breaks the publisher's order. The first test expects that failure.
Only making no new publisher while a stream is left out would prevent it. Every new publisher would then wait until the stream had returned or
been recovered, and until its primary had checked its names, which no other broker can see at present. That was not tried.

**Since then.** The publisher waits until the stream is back, and so keeps its order: see [names and listing](../names-and-listing.md).

**Found by** an independent tester of the fix for publishers' IDs.
