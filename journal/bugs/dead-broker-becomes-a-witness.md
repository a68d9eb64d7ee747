# A broker that had just died was made a witness

**How it showed.** Seed 52009005 of the simulator, one of 20,000, broke `recovery`. Of four brokers, a drained one lost power. Its
drain was undone 0.06 s later, and it then took a running broker's place as a witness. Another witness died 0.6 s after that, and
the two brokers that were left never became ready. Nothing was lost.

**Cause.** Witnesses were chosen by whether they still seemed to be alive, and the dead broker had not been silent for
long enough. The second death came before it was replaced again, which left one witness of three.

**Fix.** A witness that is running gives up its place only when every newcomer has been heard from since it was chosen. One that is down
is still replaced at once, unless a running witness is to leave in the same change. So was one whose disk is slow, which was [a bug too](dead-broker-displaces-a-slow-witness.md).

**Test.** `SharedHosts.ABrokerThatHasJustLostPowerDisplacesNoRunningWitness`.

**Cost.** Draining a witness takes up to about half a second longer.

**Found by** the simulator.
