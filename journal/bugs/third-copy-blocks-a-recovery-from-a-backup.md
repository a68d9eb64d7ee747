# A third broker's copy blocks the recovery from a backup

**Open. Found by** an independent test of the fixes to restores.

**How it showed.** A stream's holders died a moment apart, and were put back from a backup. `weir recover --all` refused, and so did an order on each broker. Only `--empty` was accepted, which gave up the last values.
With plain `kill -9` that happened in about one run of four, and always if etcd was paused for that second.

**Cause.** The surviving holder had begun to copy the log to a third broker, which no placement names. `CopyInquiry::shows_nothing_beyond` will not go on from the older copies while that one has more.
`OwnCopy::flaw_in_copy` will not go on from it, since it holds no role.

**Options, weighed and not built.**
- Ignore the third copy. That destroys acknowledged events which a broker in reach has, and which `--empty` keeps.
- Go on from the third copy, with a break. It needs proof that the copy is of the last primary's branch, and a way to join it to the older copies' history if it has only the newest entries. This is the one to try.

**Test.** `OlderCopies.OfAStreamCannotYetBeUsedIfAThirdBrokerHadBegunToCopyIt` is expected to fail. It passes if both holders die at once.

**Cost.** None, since nothing is fixed.
