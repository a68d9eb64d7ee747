# Another broker's folder was accepted if its label was damaged and 0.1.0 had used it last

**How it showed.** A broker started on that folder without complaint.

**Cause.** Only the label of such a folder names its broker. The journal does from its first start under a later release.

**Fix.** Such a folder is refused unless what is left of its label names this broker. The refusal says which line to write there.

**Test.** `test_that_of_another_broker_is_refused_if_the_first_release_used_it_last`.

**Cost.** The folder's own broker waits for an operator too.

**Found by** the developers, while they added the name to the journal.
