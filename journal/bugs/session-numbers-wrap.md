# Session numbers could run out

**How it showed.** It was found by reading. After 2^32 sessions in one group, the next would have had the number zero, and aborted
both holders.

**Cause.** A new session took one more than the highest number in use.

**Fix.** If there is no higher number, it takes the lowest that is free.

**Test.** `SessionTable.UsesNumbersAgainOnceTheyHaveRunOut`.

**Cost.** None.

**Found by** a developer who was reading the code.
