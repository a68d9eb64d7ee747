# A fenced publisher took its name back

**How it showed.** A publisher's first Open was stranded, and it opened its name by another path. A standby then took over. The
old Open arrived and fenced the standby, and the first process sent ten delivered events again under new IDs.

**Cause.** A stream could not tell a late copy of an earlier process's Open from a newcomer's.

**Fix.** An Open displaces a name's holder only if it quotes the name's present [claim](../../src/protocol/client/README.md#claims), which changes
with every holder. Otherwise the broker only reports the claim. Streams and session groups share the rule, in
`protocol/name_holder.h`. A process that resumes quotes its own claim, so it also notices if a late Open has created its deleted
session again.

**Test.** `LateOpen.DoesNotGiveAFencedPublisherItsNameBack` and `LateOpen.DoesNotHideFromItsSender...`.

**Cost.** Taking over an existing name takes one more round trip, and counts twice against a tenant's rate of reopening. New names
and failovers take none. Open, Opened and Redirect gain an optional field, and so do the records of publishers and sessions. No
version changes. An Open without a claim still works, and is still unconditional.

**Found by** the independent review of `6f17164`.
