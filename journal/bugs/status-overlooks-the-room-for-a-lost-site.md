# Status overlooked the room for a lost site

**How it showed.** With `copies=two-sites`, status exited 0 although the other sites' disks could not have taken one site's logs.

**Cause.** It tried the loss of each broker and host, but not of a site, and let a new copy go to its partner's site.

**Fix.** It tries each site too, and keeps the two copies in different sites. Memory for the site's filters is still not judged.

**Test.** `RoomToFailOver.MustBeEnoughForAWholeSiteIfCopiesAreInTwo`.

**Cost.** None.

**Found by** a review of the journal against the promises.
