# A short outage dropped the SENDs of a STOMP client that had hung up

**How it showed.** A client sent without asking for receipts, and hung up. If its stream made no progress for 20 s, the gateway
dropped the SENDs, and nobody was told.

**Cause.** A closing connection gives up after 20 s so that its client gets an ERROR in good time. It did so also when no client
was left to read one.

**Fix.** The gateway keeps such SENDs for ten minutes without progress. Whenever a connection ends with SENDs unanswered, for any
reason, the broker logs `stomp_sends_given_up`.

**Test.** `Stomp.TheSendsOfAClientThatHasHungUpOutlastAnOutage` and `Stomp.SendsThatAreGivenUpAreReportedToTheOperator`.

**Cost.** During an outage such connections count against their tenant's share of the gateway for longer, so new ones may be
refused sooner.
