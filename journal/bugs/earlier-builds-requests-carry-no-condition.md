# The requests of an earlier build carry no condition

**How it showed.** An Open without a claim takes a name from a live process however late it arrives, and an order without a revision undoes a later one.

**Cause.** Such a request does not say what its sender had seen.

**Fix.** None is possible while these requests go on working, as version 1 of the protocol promises. Take two runs. In one, a process sends an Open and dies, a
second takes the name, and the Open then arrives. In the other, the first process starts after the second, and its Open arrives at once. The broker receives the
same bytes at the same times in both. It must obey in the second run, so it obeys in the first. The same holds for an order.

**Test.** `OpeningTest.ALateOpenWithoutAClaim...` and `LateOrder.OfAnEarlierBuild...` are expected to fail.

**Cost.** None.

**What failed.** The broker could answer with a Redirect and obey only a second Open. But an old client's second Open quotes nothing from that answer, and can be
stranded just as the first was. That would only move the fault, and would break the clients that expect Opened.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.

**Since then.** Fixed: such requests are refused. See [no-unsafe-modes](../no-unsafe-modes.md).
