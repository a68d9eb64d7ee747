# Status did not name the logs that had lost both holders

**How it showed.** `weir status` said only that the brokers held 40 logs and not 45, while `weir recover` needs each name.

**Cause.** Status knew only the logs that brokers reported, and how many there should be.

**Fix.** The reply about the membership lists every log's name, and status reports each that no broker has.

**Test.** `ClusterHealth.ALogThatNobodyHoldsIsNamed`.

**Cost.** That reply is longer by one name for each log.

**Found by** the independent review of `6f17164`.
