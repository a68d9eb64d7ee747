# A publisher whose Open took the last room waited, where a later one was refused

**Found by** `SmallDisks.AnswerAPublisherThatOpensWhileTheyAreExhausted`, once [entries had grown by two bytes](recovery-ends-publishers-that-lost-nothing.md).

**How it showed.** Publishers opened one after another on a full disk, and each event was refused with `disk_full`. One got no answer until room was made. Nothing was lost.

**Cause.** Its Open still fitted, but the refusal of its event did not. The test had passed only because the last room had happened to go to a refusal.

**Fix.** The channel that a stream admitted last has its first frame answered even if the disk is exhausted. Doing that for every channel could take room without limit. Other open publishers are held back as before.

**Test.** That story, unchanged.

**Cost.** One small entry for each stream, each time that its disk becomes exhausted.
