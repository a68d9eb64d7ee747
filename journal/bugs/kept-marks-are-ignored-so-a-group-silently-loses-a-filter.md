# A group lost a filter in silence if its holders went back and etcd was emptied

**How it showed.** Both holders of a session group went back to a cold backup, and etcd was emptied. The group went on, and a session lacked an acknowledged filter without being told of that.

**Cause.** The rebuild put back the holders' own old placement, and `MarkKeepers::on` ignored marks of a later start or epoch than the placement's. So did `weir recover` from a former holder's copy.

**Fix.** Such a mark shows that the log went on from this copy (`OwnCopy::was_left_behind`), and the log's next start is then a break. Its sessions are kept, and told. If etcd was emptied,
unknown names count as lost too.

**What failed.** Making the log wait for such a mark led `weir recover --all --empty` to give up the whole session. There is nothing to wait for: a broker with a later copy would have put its placement back.

**Test.** `PartialRestore.OfAGroupsHolders...`.

**Cost.** A mark does not say what the lost entries held, so sessions that lost nothing are told too.

**Found by** an independent test of the fixes to recovery.
