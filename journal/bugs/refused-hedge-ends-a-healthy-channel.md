# Another broker's refusal ended a healthy publisher or session

**How it showed.** A client whose answers are two seconds late also asks a second broker, in case the first has been replaced. If that one
refused the connection for the tenant's quota, or for its protocol version, the channel ended although it was open and its own broker then
answered. This was shown in a test of the library, and not on a running cluster.

**Cause.** An error that ends a connection ended every channel with an attempt on it.

**Fix.** Those two errors say nothing about a channel that is open at another broker, so only the attempt is given up.

**Test.** `Finding.KeepsAnOpenChannelThoughAnotherBrokerRefusesTheConnection`.

**Cost.** None.

**Found by** an independent tester of the clients, by reading.
