# A late copy of a deletion erased the next session of that name

**How it showed.** A link broke just after `weir session delete` had connected. The command went by another path and exited 0, and
the name was used again. When the link healed, the first request arrived and erased the new session in silence, with the 100
events that it was owed.

**Cause.** The request named only the session, so the broker applied it to whatever had that name when it arrived.

**Fix.** Opening or deleting a name is now a compare-and-swap on its [claim](../../src/protocol/client/README.md#claims). A deletion first learns
the claim, from a primary that has proved that it still leads, and then quotes it. It keeps to that life of the name. A process
that has been fenced can no longer delete the session.

**Test.** `LateOpen.OfADeletion...` strands each of the deletion's two requests in turn. The simulator's fault `strand_opens`
holds up Opens at random.

**Cost.** A deletion by a process that does not hold the session takes one more round trip and one more flush. See also [the cost
of claims](fenced-publisher-takes-its-name-back.md).

**Found by** the independent review of `6f17164`.
