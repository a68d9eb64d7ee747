# A holder that could not use etcd lost its name to a replaced machine

**How it showed.** A replaced machine booted with an empty folder while its successor was cut off from etcd, or while etcd was down.
It took the name, and the successor, which had the data, exited.

**Cause.** The holder could answer a [challenge](replaced-machine-boots-empty.md) only through etcd, and the challenger's clock ran on
while etcd was down.

**Fix.** The challenger also calls the holder's address, and gives up if that is answered. Any broker that is linked to the holder clears
the flag for it. The wait begins again whenever etcd fails to answer.

Two mistakes made a challenger exit although the holder was dead. A peer that woke from a pause cleared the flag on the strength of a link
that had not had time to fail, so its wait now begins again after a pause, and with each new membership. And a flag that etcd had lost
looked like one that had been cleared, so only a membership that is newer than the flag now counts as a refusal.

**Test.** `Identity.AReplacedMachineThatBootsEmptyDoesNotDisplaceAHolderThatIsCutOffFromEtcd` and `TimeWithoutEtcdDoesNotCount...`;
`APeerThatWasPausedDoesNotAnswer...` and `ABrokerMovesBackAlthoughEtcdLosesItsChallenge`.

**Cost.** Every broker dials a holder while it is challenged. One that nobody can reach for the whole wait cannot be told from a dead
one, and loses the name. That counts as the loss of its disk, whose files are left alone (`Identity.ExpectedToFailAHolderThatIsPaused...`).
