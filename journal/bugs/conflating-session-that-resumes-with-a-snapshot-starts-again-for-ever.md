# A conflating session that resumed with a snapshot started again for ever

**How it showed.** A conflating session asked for a snapshot behind a backlog that took over two seconds to replay. It got one burst of events for each pass, and no answer.

**Cause.** The values were forgotten by the time that it reached them, so it was redirected. It had been sent nothing until then, and so had confirmed nothing, and each pass was longer than the last.

**Fix.** It is first sent what is queued and a checkpoint, and is redirected once that is confirmed (`CheckpointItem::Kind::restart`). Each pass then covers only what was published during the last.

**Test.** `Conflating.ASnapshotThatStartsAgainDoesNotUndoALongCatchUp`.

**Cost.** Such a snapshot waits for one more confirmation in each pass.

**Found by** an independent test of keys and the clients, and by the promise check with `--seed 53355 --shapes keys --set keep=600s`.
