# Older brokers silently ignored a newer client's options

**Replaced.** Programs of 0.2.0 and earlier are [now refused](../bounded-compatibility.md), and this code is gone.

**Found by** an independent test of the clients.

**How it showed.** Against brokers of 47954efc, `--sequence` published a number twice, `--standby` and `--create` fenced a living process, `--resume` made an empty
session, and `--from` began at the present. Nothing was reported.

**Cause.** Those options were added as optional fields of Open, which an older broker skips, and the protocol's version stayed at 1.

**Fix.** The client protocol has a version 2. A channel knows which version its options and requests need. If that is 2, its Open waits for the Welcome, and a broker of version 1
is never sent it: the channel ends with `protocol_error`. The same holds for a snapshot, leaves, a listing, a key, conflation, an accepted gap and the caught-up mark. Plain publishers and sessions
still work with older brokers, also on the same connection.

Checking the Opened was no option, since the other process is fenced by then. Offering only version 2 would have refused plain clients too.

**Test.** `OlderBroker.*` in `src/client/versions_test.cpp`.

**Cost.** Such a channel needs one more round trip on a new connection. Brokers of 7fbcd3fa know those options but also say version 1, so they must be upgraded before such clients.
A broker of 47954efc carries out an `ensure`, but does not say that the subscription existed, so the answer calls it a `subscribe`.
