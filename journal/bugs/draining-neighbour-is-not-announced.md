# A client lost its cluster although the brokers were replaced one at a time

**How it showed.** In the simulator, a cluster had two brokers, one of them draining. Each was replaced in turn at a new address. A
client that had been connected all along never found a broker again.

**Cause.** Welcome listed only neighbours that may take roles. It was empty here, so the client never learned the first new address.

**Fix.** A broker that has no neighbour in service lists up to four that are draining. They redirect a client as any broker does.

**Test.** `Identity.AClientFollowsBothReplacementsAlthoughOneBrokerIsDraining`.

**Cost.** None.

**Found by** the simulator.
