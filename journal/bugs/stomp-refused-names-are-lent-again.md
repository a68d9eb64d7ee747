# A publisher's name that had been refused was lent again

**How it showed.** After one burst beyond a tenant's quota of publishers, every sixth STOMP connection had its SEND refused, for
as long as the broker ran.

**Cause.** The gateway put every borrowed name back among those that it lends, even one that the cluster had refused to make.

**Fix.** A name that was refused for the quota and never opened is discarded.

**Test.** `Stomp.ANameThatTheClusterHadNoRoomForIsNotLentAgain`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
