# Summaries seem to exceed the memory limit

**How it showed.** [A tenant without a quota](../filter-costs.md#summaries-that-outgrew-the-memory-limit) took a broker to 350 MiB of resident memory, under a `memory_limit` of 256 MiB.

**Cause.** The excess is not summaries, but [free memory that stays resident](freed-memory-outgrows-the-container.md). With 960 filters of 1,000 values on three brokers, the edge's memory in use peaked at 218 MiB, where the tenant was refused, and
its resident memory at 309. The other brokers, which held only summaries, used 78 MiB. On nine brokers the edge had 315 MiB resident. No broker failed in these runs.

**Fix.** None in the code. The default limit leaves a third of the machine for this, and the manual now says that free memory is on top.

**Test.** `ChargedMemory.*` compares charges with allocations, and `test_a_session_that_outgrew_one_broker_is_left_unloaded_by_the_next` bounds resident memory.
`Heap.DoesNotYetCountAllResidentMemoryAgainstTheLimit` is expected to fail.

**Found by** a review of the documents and the journal.
