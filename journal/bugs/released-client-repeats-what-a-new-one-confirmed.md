# A released client repeated what a new one had confirmed

**Replaced.** Programs of 0.2.0 and earlier are [now refused](../bounded-compatibility.md), and this code is gone.

**How it showed.** `weir sub --count 3` closed cleanly. The session's next process was that of 0.2.0, and printed those three again.

**Cause.** Only the client applied the bookmark, and the released libraries ignore it.

**Fix.** For such a client the edge drops what the bookmark covers, where it drops unwanted leaves.
At first a conflating session ignored such an event altogether. A queued value of an older series, which it had replaced, would then have been sent. So it still makes that obsolete.

A [long bookmark](long-bookmark-is-read-only-in-part.md) is read in slices.

**Test.** `test_a_released_client_gets_nothing_again_that_a_new_one_has_confirmed` and `DiversionTest.SkipsExactlyWhatABookmarkCovers`.

**Cost.** That process's events take the slower path of a session with leaves.

**Found by** an independent test of the clients.
