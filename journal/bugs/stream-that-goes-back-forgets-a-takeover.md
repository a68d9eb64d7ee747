# A stream whose two disks go back forgets a takeover

**Status: open.**

**How it shows.** It has not been shown. A cut-off edge might deliver to a process whose session has been taken over.

**Cause.** The takeover is saved only in the stream's log, and a loss of that log's last five seconds can go unnoticed.

**Why it is not fixed.** Several attempts to reproduce it in the simulator failed. In most, the old primary first learnt of the new placement. With both new holders down and
etcd out of its reach, it learnt of that up to two seconds after it reached the stream, but delivered nothing meanwhile.

**Test.** None fails. `Recovered.AGroupsOldPrimaryDeliversNothing...` is one of the attempts.

**Found by** the developers, by reading.
