# Another broker's folder is accepted if its label is damaged and 0.1.0 used it last

**Status: open.** No fix was tried.

**How it shows.** A broker starts on that folder without complaint.

**Cause.** Only the label of such a folder names its broker. The journal does from its first start under a later release.

**Test.** `test_that_of_another_broker_is_not_yet_refused_if_the_first_release_used_it_last` is expected to fail.

**Found by** the developers, while they added the name to the journal.
