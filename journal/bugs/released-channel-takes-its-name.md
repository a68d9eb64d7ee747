# A session that had been let go still took its name

**How it showed.** In seed 7000067 an application dropped a session that was still opening, and the process that replaced it was
then ended with `fenced`.

**Cause.** A released channel is destroyed at the end of the turn. If the broker's answer with the name's claim came earlier in
that turn, the channel sent its Open again, and now quoted the claim.

**Fix.** A released channel ignores a Redirect.

**Test.** `Finding.AChannelThatHasJustBeenReleasedTakesNoName`.

**Cost.** None.

**Found by** the simulator.
