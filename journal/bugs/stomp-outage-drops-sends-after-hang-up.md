# A short outage dropped the SENDs of a STOMP client that had hung up

**How it showed.** A client sent without asking for receipts, and hung up. If its stream made no progress for 20 s, the gateway
dropped the SENDs, and nobody was told.

**Cause.** A closing connection gives up after 20 s so that its client gets an ERROR in good time. It did so also when no client
was left to read one.

**Fix.** No time-out drops a SEND. A closing connection still sends its ERROR after 20 s, but then goes on publishing. SENDs that were read
behind a change are published even if that change cannot finish, or the connection fails through no frame's fault. When a connection does end with SENDs
unanswered, as when it is fenced or shed, the broker logs `stomp_sends_given_up`.

**Test.** `Stomp.TheSendsOfAClientThatHasHungUpOutlastAnOutage`, `Stomp.SendsAreStillSavedAfterADisconnect...`,
`Stomp.ASendThatWaitsBehindAChange...` and `Stomp.SendsThatAreGivenUpAreReportedToTheOperator`.

**Cost.** During an outage such connections count against their tenant's share of the gateway until it is over, so new ones may be
refused sooner.

**What failed.** The first fix only raised the limit to ten minutes.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
