# Publishers that waited for a reservation paid for their lookups again

**How it showed.** With `--max-publishers 20 --max-lookups 1`, twenty new publishers took half a minute to open, though twenty lookups may come at once.

**Cause.** An Open that was held after its binding had been written began again, and so read and rewrote the binding in each round of reservations that it lost.

**Fix.** A publisher's held Open keeps its binding. It begins again only if the stream has changed epoch or learnt the name, or the directory has been rebuilt or is not fully listed.

**Wrong guess.** Reserving before the write is not enough. A name counts only once it is opened, so many Opens would pass on the room for one, and all but one would wait afterwards.

**Test.** `PublishersThatWaitForAReservation.PayForOneLookupEach`.

**Cost.** None is known. The twenty now take 17 seconds where they took 37. The rest is not the wait: a new publisher that was redirected to its stream's broker [paid there too](redirected-publishers-pay-for-three-lookups.md),
so twenty that come 150 ms apart, far from any quota of names, took 15 seconds before the fix.

**Found by** an independent test of the reservations.
