# The edge read only the end of a long bookmark

**How it showed.** A session had heard over about 2,000 publishers since its last checkpoint, and closed cleanly. Its next process, with the client of 0.2.0, was sent confirmed events again.
A conflating one had them queued, so that no checkpoint could pass them, and could expire.

**Cause.** The edge read only the last 64 KiB of a bookmark, since it did so in the turn of the Open, and 1 MiB would have held up other tenants.

**Fix.** The first 16 KiB are read then, and `FilterLoader` reads the rest in slices, before the session's filters and at the same pace. The session is `joining` meanwhile, and is sent nothing.

**Wrong guess.** That this needed a further state in a session's opening.

**Test.** `BriefProcesses.OfAReleasedClientAreSentNothingThatALongBookmarkCovers` and `DiversionTest.ReadsALongBookmarkInSlices`.

**Cost.** At a failover, such a session loads its filters and does not borrow them. The edge keeps about 100 bytes for each line, and charges them to the tenant.

**Found by** the developers, when they made the edge apply bookmarks.
