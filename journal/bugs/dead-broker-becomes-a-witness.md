# A broker that had just died was made a witness

**How it showed.** Seed 52009005 of the simulator, one of 20,000, broke `recovery`. Of four brokers, a drained one lost power. Its
drain was undone 0.06 s later, and it then took a running broker's place as a witness. Another witness died 0.6 s after that, and
the two brokers that were left never became ready. Nothing was lost.

**Cause.** By the trace, witnesses are chosen by whether they still seem to be alive, and the dead broker had not been silent for
long enough. The second death came before it was replaced again, which left one witness of three.

**Fix.** None yet. Starting either of the two brokers should end the wait.

**Test.** `tests/known_issues/dead-broker-becomes-a-witness`, which is expected to fail.

**Cost.** None.

**What failed.** No change has been tried. A running witness could keep its place until its successor has answered.
