# A client that knew its broker by two addresses displaced itself

**How it showed.** A subscriber that was behind, and was given a host's name, reopened its session every few seconds and
never had its change answered.

**Cause.** A request with no answer for two seconds makes the client ask another broker too. Brokers were told apart by
the text of their addresses, so the second Open reached the same broker and displaced the first.

**Fix.** The client remembers which broker's Welcome came from each address, and sends no Open to a broker that already
has one of the channel's.

**Test.** `Finding.DoesNotDisplaceItsOwnChannelThroughAnotherAddressOfTheSameBroker`.

**Cost.** An Open is sent before the Welcome arrives, so the first use of an unknown address can still reopen the
session once. Waiting for the Welcome would add a round trip to failovers.

**Found by** the independent review of `6f17164`.
