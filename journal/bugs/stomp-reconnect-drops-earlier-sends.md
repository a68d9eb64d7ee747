# A STOMP client that connected for each SEND lost nearly all of them

**How it showed.** Each of 200 connections with one `client-id` sent one event and left without waiting for a receipt. Between 2
and 6 events were published.

**Cause.** Each connection opened the publisher's name at once, and so fenced the one before it, which was still waiting for its
own Opened.

**Fix.** A gateway keeps the connections of a `client-id` in order (`SendOrder`). A later one does not open the name until the
earlier ones have published what they have read, and its CONNECTED waits too, so that no backlog builds up. Between brokers, the
stream lets a holder with a lower rank finish before the next takes the name (`Handovers`).

**Test.** `Stomp.AConnectionWaitsUntilAnEarlierOneOfItsClientIdHasPublishedWhatItRead`,
`Stomp.AnEarlierConnectionThatNeverStopsSendingIsEndedOnceWhatItReadIsSaved`, and
`StreamWriterTest.RankedProcessesTakeANameInTurn`.

**Cost.** A connection may wait up to 5 s for CONNECTED while an earlier one of its `client-id` is sending, and its first SEND
as long again. The first SEND of a connection with a `client-id` usually takes 250 ms longer.

**What failed.** At first the stream waited only for lower ranks that it had heard from. With each connection at a random broker,
2 of 446 SENDs were lost because an Open had been overtaken. Hence the 250 ms. No wait can be enough in every case, since a
broker that is slow looks like one that is dead.

**Found by** the independent review of `6f17164`.
