# A brief loss of one witness during a drain left only two

**How it showed.** In the simulator, one of four brokers was draining when a link to another broke for some milliseconds. Then a
third died during an outage of etcd, and the three that were left never used etcd again. No data was lost.

**Cause.** Witnesses are replaced by a less tolerant set only after `failback_delay`. That time was counted from the first loss,
and a draining witness counts as lost. So the second was given no time to return, and the witnesses became just two.

**Fix.** The wait begins again whenever a witness is lost that has not been since it began.

**Test.** `SharedHosts.AWitnessThatRestartsDuringADrainGetsItsOwnTimeToReturn` and `.WitnessesThatRestartInTurn...`.

**Cost.** When witnesses are lost in quick succession, a smaller set is chosen up to `failback_delay` later for each.

**What failed.** At first only the number of lost witnesses was watched, so one that stopped after another had returned was again given too little time.

**Found by** the simulator.
