# etcd served nobody for a minute after a fork

**How it showed.** In one run of the promise check, seed 125933, all three etcd members came back with old disks, and two were restarted 7 s
later. One member saw a fork and withheld its vote, and the other two served nobody. etcd came back by itself, but one member was still out
of service at the check's limit of 75 s. It was replaced after the check had restarted everything. Nothing was lost, and no answer was
wrong.

**Cause.** A member [that sees a fork](forked-etcd-member-forks-the-others.md) compares logs for up to a minute before it votes. Probably
the member that stood aside left a sound one paired with the forked one. That has not been confirmed.

**Fix.** None yet, and none has been tried.

**Test.** None. The fault `etcd_goes_back` of the promise check showed it once.

**Cost.** None.

**Found by** an independent checker of the promises.
