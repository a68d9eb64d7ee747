# A new backup was taken for a restarted one

**How it showed.** In the simulator (seed 2648, round `stalled_move`) a log committed nothing for as long as etcd was down,
although its move had succeeded and both holders were well.

**Cause.** The link to a proposed learner was reset, and the primary invited it again. The learner answered, truly, that the
placement in the invitation had not been made for it. Before that answer arrived, the primary learnt that its proposal had
succeeded. It took the answer to be about the new placement, and so to come from a backup that had restarted. Such a backup needs
another swap in etcd.

**Fix.** The answer counts only for the placement that the invitation named. A proposed learner is invited again only if it is
the same process, so nothing needs to be asked of it.

**Test.** `Learner.IsNotTakenForARestartedBackupIfItsAnswerCrossesTheNewPlacement`.

**Cost.** None.

**Found by** the simulator.
