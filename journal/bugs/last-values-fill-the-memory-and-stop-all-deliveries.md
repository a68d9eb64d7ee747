# Last values filled the memory and stopped all deliveries

**How it showed.** Three brokers held six streams, whose tables were filled to their limit. Every session was then shed for good.

**Cause.** Each stream was allowed a quarter of `memory_limit`, however many a broker held. Shedding sessions frees none of that.

**Fix.** The quarter is shared equally by the most streams that any broker may hold after one failure (`Layout::most_streams_held`). Every primary can work that out
alone. Last values and their history no longer count towards shedding.

**Test.** `LargeTable.TheStreamsThatABrokerMayHoldShareAQuarterOfItsMemory` and `.NoSessionIsShedForIt`.

**Cost.** One stream cannot use the share of another that has no keys. Sharing by use would need the primaries to agree, and to guess where each stream will fail over to.

**Found by** an independent test of keys and replay.
