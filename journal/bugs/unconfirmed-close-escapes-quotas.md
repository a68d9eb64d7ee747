# A close or an unsubscribe that was never confirmed freed its quota

**How it showed.** With a quota of 1,000 subscriptions, a tenant had 12,000 in force at one broker.

**Cause.** A session that was closing had retired its filters, and was counted by what it had loaded and not by its record. An
unsubscribe was refunded when it was admitted, although it might never be saved.

**Fix.** A session that has stopped counts by its record. While a record lacks the last batch of such a session, a new count may
only raise an account. A session is charged for the most subscriptions that it could be left with, wherever its unsaved changes
are cut off. It can therefore still replace one of its own subscriptions without waiting.

**Test.** The four tests of `ChangesAtQuotaTest`.

**Cost.** At its quota, a tenant must wait for the answer to an unsubscribe before another of its sessions can use the room.

**Found by** the independent review of `6f17164`.
