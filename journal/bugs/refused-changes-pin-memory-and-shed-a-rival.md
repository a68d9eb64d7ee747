# Refusals of changes filled a broker and its backup

**How it showed.** A tenant sent 4,096 malformed selectors in each of 700 sessions, and left. The refusals took a gigabyte for
good, and another tenant was shed for it.

**Cause.** A session's record keeps each refusal until the client shows that it has heard it, and a client need never do so. The
refusals counted in no tenant's weight.

**Fix.** A change batch ends once it has 16 KiB of refusals. When a record has 16 KiB of them that the client may not have heard,
the next batch waits for the confirmation of a new checkpoint. That proves that the earlier answers were heard, so they are
dropped. A record thus keeps a few tens of KiB of refusals at most, and the quota of sessions bounds the total. A record counts in
its tenant's weight by capacity, with its refusals.

**Test.** `ChangePipelineTest.RefusalsDoNotPileUpInARecordWhetherOrNotTheClientConfirms`, and
`ARecordKeepsEveryRefusalThatMayBeUnheardAndFewOthers`, whose client confirms just enough to have all 4,096 selectors refused.

**Cost.** A long run of refused changes takes one round trip to the client for each 16 KiB of refusals. A client that confirms no
checkpoint gets no more answers after that, as it already got none after an event. No format changes.

**What failed.** At first such a client waited for ever. It is now redirected after 5 s, and its next Open says what it has heard.
That redirect at first also hit a client that was working through a backlog of events. Its confirmations then counted for nothing,
and its session counted as absent, and could expire, until it reached the redirect. Only a client with no events to confirm is now
redirected (`AClientThatIsStillHandlingEventsIsNotRedirectedForItsRefusals`). A client whose next change says that it has every
answer needs no checkpoint at all (`AClientWhoseChangesSayThatItHeardItsRefusalsNeedNotProveIt`).

**Still open.** Sending the session away retires all its filters in one turn. With 500,000 filters and 4,000 unread refusals, that turn took
0.3 to 1.5 s on an overloaded machine, where `6f17164` had no long turn. The fix is kept, since the old bug let one tenant get another unloaded
again and again, and a tenant could already cause this turn by disconnecting. The remedy is to retire a session's filters over several turns.

**Found by** the independent review of `6f17164`.
