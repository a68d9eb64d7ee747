# A replaced machine that booted empty took its name back

**How it showed.** A broker had been replaced at a new address. Its old machine was wiped and booted, and its service manager
started the broker. That took the name, and the replacement, which had the data, exited. Two such machines that boot together
could put both copies of a log out of use.

**Cause.** Any empty disk could take a name, because that is how a broker is replaced.

**Fix.** The membership lists each name's former addresses. An empty disk at one of them does not take the name at once, but sets
a flag. A live holder clears it. The challenger then marks its folder as that of a replaced broker, and exits. If the flag stands
for ten times `heartbeat_timeout`, and an operator has retired the holder, the name moves back.

**Test.** `Identity.AReplacedMachineThatBootsEmptyDoesNotDisplaceALiveHolder` and `ABrokerMovesBackToItsFormerAddress...`.

**Cost.** A member has two more fields. Moving a broker back to a former address takes seven seconds longer, and the holder must
be stopped and retired first. A holder that cannot use etcd [needed another fix](holder-without-etcd-loses-its-name.md).

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
