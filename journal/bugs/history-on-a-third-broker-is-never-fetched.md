# History on a third broker was never fetched

**How it showed.** The backup of a stream changed twice in quick succession, and then its primary was lost. The stream never
came back, although a running broker had the missing events.

**Cause.** A holder fetched history only from its partner and from the one former holder that the placement names. A backup that
left before its copy was complete was not recorded, though it had the only other copy of what was saved in its time.

**Fix.** When those two are down or lack the entries, every other broker is asked. A list of former holders in the placement
would have had to be bounded, and would be lost with etcd.

**Test.** `FindingCopies.OnABrokerThatWasTheBackupOnlyForAWhile`, and the shortcut `ASK_ONLY_THE_FORMER_HOLDER` of
`recovery.pml`.

**Cost.** A broker with a hole that neither of the two can fill links to all the others. After a restart of both holders, such a
log waits until each has answered or is found to be down.

**Found by** the independent review of `6f17164`.
