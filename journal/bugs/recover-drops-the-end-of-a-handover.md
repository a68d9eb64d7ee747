# A recovery dropped, in silence, an event that was acknowledged during a handover

**How it showed.** A primary proposed to hand its stream over, and went on acknowledging events while etcd was slow to decide. It then lost power, its backup
was lost for good, and an entry newer than its snapshot was damaged. After `weir recover` without `--empty`, a session that had passed the damaged entry missed
the last event and was told nothing, though that event was intact.

**Cause.** The recovery ended the log at the newest entry that [the placement](recover-takes-an-abandoned-branch.md) or a later record vouched for. Neither
did for the last one. Without `--empty` no placeholder marks the end of the old log, so nothing showed that it had been cut short.

**Fix.** Without `--empty`, the log ends with the newest entry of the copy that the operator has named, as it does if that copy has no damage.

**Test.** `NewerThanTheSnapshot.AnEventThatWasAcknowledgedWhileEtcdDecidedOnAHandoverIsKept`.

**Cost.** None.

**Found by** a reviewer of the fix for [abandoned branches](recover-takes-an-abandoned-branch.md).
