# A log stayed on a broker whose links all lost large packets

**How it showed.** `tests/promises` broke its rule `link`. One broker's links lost large packets, and a stream of which it was the backup
acknowledged nothing for the 28 s that this lasted. Nothing was lost.

**Cause.** The link timed out, and was back within a round trip, since greetings are small. The primary then dropped the learner that it had just
invited, and invited the backup again. The log moved only if the learner flushed within that moment. A primary that got no large packets from
its publishers either sent none to its backup, so none of its links ever timed out.

**Fix.** Such a link now counts as broken, so the broker loses its roles as one that is cut off does. Within a site, a link's first heartbeat is
padded to 9 kB, and then one in every five seconds. So are those to other sites, if a broker has no link in its own and may look for a backup there.
After a link that was short-lived, on any path, the broker with the lower id makes no other
until a padded greeting has passed each way.

**Test.** `LargePackets/WrongMtu.*`, for the primary and the backup and for each direction. Nine of the twelve cases with large events failed before.
Also `LinkBetweenSites.IsPaddedOnlyIf...`.

**Cost.** Each link within a site carries 1.8 kB a second more in each direction, which is 90 kB for a broker with 50 such links. Links between
sites carry no more while they are steady, unless one end is alone in its site. A link that follows a short-lived one takes a round trip and 18 kB more to make. A path with a wrong MTU is no longer
used even if all its events are small. Greeting and Heartbeat gain optional fields, and a link to an earlier build is not kept down.
A broker that is alone in its site needs about 256 kbit/s to each other site, or the padding [delays its events](slow-tls-link-is-taken-for-silent.md).

**What failed.** Counting a pairing that ends without progress as declined, so that the primary passes the backup over. The backup's own takeover
needs only small packets, so it became the primary, and the log stalled there. Padding every greeting would not do either. A connection's first frame may have only
4 kB, which does not fill a jumbo packet, and the broker that chooses a connection would never learn that its answer was lost.
With no padding between sites, the broker took a backup in another site, and kept a stream that its own site could not reach.

**Found by** the promise check.
