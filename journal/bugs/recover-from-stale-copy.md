# `weir recover` accepted a stale copy

**How it showed.** The operator named a former holder while the real one was up. The command succeeded, the good copy was
overwritten, and a session silently missed a thousand acknowledged events.

**Cause.** The broker compared its copy only with what was saved when the placement was made, which is about where a former
holder's copy ends. The command did not compare copies at all.

**Fix.** A broker refuses unless the placement names it and its copy has all that it, or its partner, knows to be saved. The
command first compares the copies on all brokers in reach. It refuses any but the best and names that one. It also refuses
`--empty` while a usable copy exists or a holder is still fetching.

**Test.** `ForcedRecovery.IsRefusedOnAFormerHolder` and `RecoveryCheck.*`.

**Cost.** If only a former holder's copy is left, the log can only be started empty, which tells sessions of the loss but gives
up that copy's events too. A broker's report has three more fields for each log.

**Found by** the independent review of `6f17164`.
