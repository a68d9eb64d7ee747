# A late deletion hid that a session had been lost

**How it showed.** A copy of a deletion was stranded. The session was made again, and then its log lost both copies and was
started afresh. When the copy arrived, it removed the name's binding. The session's owner then got a new, empty session, and was
never told `data_lost`.

**Cause.** A deletion must quote the claim in the session's record, but a lost session has no record. Its binding is the only
evidence that it existed.

**Fix.** The broker first writes a record that says that the session was lost. That has a new claim, which only a sender that is
still there can learn and quote.

**Test.** `OpeningTest.ALateDeletionDoesNotHideThatASessionWasLost`.

**Cost.** Deleting a lost session takes one more round trip, as deleting any other does.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
