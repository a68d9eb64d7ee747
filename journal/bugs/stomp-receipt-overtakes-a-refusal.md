# A RECEIPT came before the refusal of an earlier SUBSCRIBE

**How it showed.** The promise check sent three SUBSCRIBEs at once. The first was refused, and the RECEIPT for the second came
before that ERROR.

**Cause.** The ERROR is the last frame of a connection, and the gateway went on answering changes meanwhile.

**Fix.** After a refusal, later changes of that session get no RECEIPT. Subscriptions that are in different sessions, as durable
ones are, are still answered independently.

**Test.** `Stomp.NoReceiptForALaterSubscriptionComesBefore...`.

**Cost.** None.
