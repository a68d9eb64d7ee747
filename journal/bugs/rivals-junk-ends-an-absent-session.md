# Another tenant's junk ended an absent session

**How it showed.** A tenant published events that nobody wanted. They filled the room behind another tenant's absent session, which was
ended.

**Cause.** A stream is kept whole from the oldest offset that any session needs, and by default sessions gave way.

**Fix.** By default publishes are refused instead ([partition-ends-a-session](partition-ends-a-session.md)).

**Test.** `SmallDisks.EndNoSessionByDefault`.

**Cost.** All tenants' publishes are refused, and not only the rival's. An operator who chooses `end-sessions` must still give
untrusted publishers a rate, since there is no quota on the bytes that a tenant has in the streams.
