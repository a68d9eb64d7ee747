# A dead broker booted after it had been replaced

**How it showed.** The old machine's service manager started its broker again. It took its name back from the replacement, which
went on running, and acknowledged events were lost in silence.

**Cause.** Any process could take a name by writing its own address into the membership.

**Fix.** A broker saves the [tenure](replaced-broker-comes-back.md) in which it enrolled. If the membership lists a later one at
another address, it exits and says why. An empty disk, or the present holder's, may still take the name to a new address, and any
disk may be used at the listed address.

**Test.** `Identity.AReplacedBrokerThatBootsExits`, and the simulator's round `replaced`.

**Cost.** To move a broker back to its old machine, the operator must empty the folder there. An old machine that boots with an
empty folder [needed another fix](replaced-machine-boots-empty.md).

**Found by** the independent review of `6f17164`.
