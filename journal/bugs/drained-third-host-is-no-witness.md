# With one of three hosts drained, the loss of another stopped the cluster

**How it showed.** In the simulator, brokers ran on three hosts, and the only broker of one was drained but still running. Another
host was then lost for good. The brokers of the remaining two never took its logs over. No data was lost.

**Cause.** A draining broker was replaced as a witness whenever three other brokers were in service, even if those were on just two
hosts. One host then had two of the three witnesses, and without it no write to etcd could be confirmed.

**Fix.** A draining broker on a third host stays a witness, as a draining third broker already did. Its drain still finishes, since
the other witnesses can do without it. Once it has stopped or is retired, it is replaced without waiting for `failback_delay`.

**Test.** `SharedHosts.AHostMayBeLostWhileTheThirdIsDrainedButRunning` fails without the fix.
`SharedHosts.ABrokerMayBeLostSoonAfterTheThirdHostIsDrainedAndStopped` guards the quick replacement.

**Cost.** From when such a broker stops until the others have noticed and replaced it, the loss of a second witness stops failover.
No format changes.

**Found by** the simulator.
