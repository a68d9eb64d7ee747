# A publisher that was made again in another stream used its IDs again

**How it showed.** In the simulator, a stream lost both holders while etcd lost its data. A publisher of that stream was then opened
again, and was bound to another stream. Its events were acknowledged, but a running subscriber dropped them as repeats, in silence.

**Cause.** A new record's IDs began at a multiple of 2<sup>48</sup> that counted only the recoveries of its own stream. Also, a rebuild
gave every publisher's binding revision 1. So if an old copy of the first stream returned, the next rebuild could bind the name to either.

**Fix.** Once etcd has been rebuilt, the multiple counts the rebuilds and the recoveries of all streams. A stream that has been recovered
reads all streams' placements before it opens a name, so its count cannot fall behind. A rebuild takes the binding's revision
from that count, so the later record wins.

**Test.** `EtcdLossWithoutAStream.APublisherThatIsMadeAgain...`, `.NorIsOneWhoseFirstStream...` and `.ARebuildPrefersAPublishersLaterRecord`.

**Cost.** A publisher that is first opened after a rebuild has IDs of 15 digits or more, which take up to six more bytes in each
event. They pass 2<sup>53</sup>, beyond which a JavaScript number is not exact, after 32 rebuilds and recoveries. No format changes.

**What failed.** Adding only the rebuilds to the stream's own count is not enough if the first stream had been recovered before.

**What was not a bug.** The shared revision could not let a stale Open or a stale process win. Those are judged by the claim in the
stream's record, never by the binding. Nor did it matter which of two copies of one stream supplied the binding.

**Found by** a reviewer of the fixes for names, by reading. The simulator then showed it.
