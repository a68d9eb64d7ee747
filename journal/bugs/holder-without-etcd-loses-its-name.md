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

A holder that was paused, restarting or wholly cut off for seven seconds still lost its name, and with it a copy of its logs. No wait
tells such a holder from a dead one, so silence no longer gives the name to an empty disk at a former address. That disk logs
`name_withheld`, and waits until the holder answers or an operator retires it.

**Test.** `Identity.AReplacedMachineThatBootsEmptyDoesNotDisplaceAHolderThatIsCutOffFromEtcd` and `TimeWithoutEtcdDoesNotCount...`;
`APeerThatWasPausedDoesNotAnswer...` and `ABrokerMovesBackAlthoughEtcdLosesItsChallenge`; `AHolderThatIsPausedKeepsItsName...` and
`AHolderThatRestartsSlowlyKeepsItsName...`.

**Cost.** Every broker dials a holder while it is challenged. Moving a broker back to a former address with an empty folder now takes
`weir drain --retire` and `--undo`, or else a port that the broker has never had. No format changes.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
