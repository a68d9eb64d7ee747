# Time in quarantine was counted as absence

**How it showed.** A session that was kept out after a broker crashed in its filter was told that it had lost nothing, and was then
ended for room or for time.

**Cause.** Retention took every session that was not open to be away by its own choice.

**Fix.** A session counts as turned away while it is in quarantine or would be put there. So it does for the first ten minutes for
which its tenant is shed for memory. That excuse has an end, or a heavy tenant could escape its limit.

**Test.** `RetentionTest.TimeInQuarantine...`, `RetentionTest.ASessionThatIsKeptOut...` and `RetentionTest.ATenantThatIsUnloaded...`.

**Cost.** A session in a quarantine without end holds its events until the operator acts.

**Found by** the independent review of `6f17164`.
