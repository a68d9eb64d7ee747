# A third broker's copy blocked the recovery from a backup

**Found by** an independent test of the fixes to restores.

**How it showed.** A stream's holders died a moment apart, and were put back from a backup. `weir recover --all` refused, and so did an order on each broker. Only `--empty` was accepted, which gave up the last values.
With plain `kill -9` that happened in about one run of four, and always if etcd was paused for that second.

**Cause.** The surviving holder had begun to copy the log to a third broker, which no placement names. `CopyInquiry::shows_nothing_beyond` would not go on from the older copies while that one had more.
`OwnCopy::flaw_in_copy` would not go on from it, since it holds no role.

**Fix.** A copy that has more than a holder's older one takes its place (`Recovery::supersedes_older_copy`), on the same terms: every broker answers or is retired, none has more, it has no abandoned entries, and the log
records a break. `weir recover --all` chooses it. If it lacks a stream's history, the older copies supply what they have, and a placeholder stands for the rest.

**Not chosen.** Ignoring the third copy would destroy acknowledged events that a broker in reach has.

*Wrong guess:* that this needed a new proof of the copy's branch, and a new way to join two histories. `Salvage` had both, and a restore of snapshots already went on from copies without a role.

**Test.** `OlderCopies.OfAStreamGiveWay...`, `.OfAStreamSupplyTheHistory...`, `.OfAGroupGiveWay...` and `RecoveryPlan.TriesAThirdBrokersCopy...`.

**Cost.** Clients are told of a loss even if the third broker had copied everything, since nothing shows that.
