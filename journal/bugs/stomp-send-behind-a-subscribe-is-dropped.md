# A STOMP SEND that waited behind a SUBSCRIBE was dropped when its client reconnected

**How it showed.** A client with a `client-id` sent SUBSCRIBE, SEND and DISCONNECT without receipts, and connected again at another
broker. The SEND was never published if the SUBSCRIBE was slow, as it is when it resumes a backlog. That needed no fault, and it happened
even if the later connection only resumed the subscription.

**Cause.** A SEND waits for the changes before it, and the gateway opened the publisher's name only afterwards. So the stream knew of no
earlier connection, or took it for idle, and gave the name to the later one. And when the later connection took the subscription, that was
counted as a refusal of the SUBSCRIBE, after which SENDs are given up.

**Fix.** A gateway that holds a SEND back, for whatever reason, opens the name at once and keeps it in use with an empty Publish every
250 ms. It reads up to 64 KiB past a waiting frame to find such a SEND. The end of a session counts as a refusal only if the session never
opened, and was not fenced.

**Test.** `Stomp.TheStreamKeepsHearingOfASendThatTheGatewayHoldsBack` and `Stomp.ASendIsPublishedThoughTheSubscriptionBeforeItIsTakenAway...`
failed before the fix. `Stomp.AWaitingFrameWithNoSendBehindIt...` and `StreamWriterTest.ALowerRankKeepsItsTurnByPublishingNoEvents` guard what it relies on.

**Cost.** A later connection's first SEND now waits for the earlier one's change too. If the earlier client has stopped reading, that
can take 25 s. While a SEND is held, the stream logs four small entries a second, and each counts as one event toward the tenant's rate.

**What was rejected.** Opening the name whenever a waiting connection has unread input would need no reading ahead. But a consumer's
heartbeats would then fence the connection that publishes under the same `client-id`.

**Found by** an independent tester of the clients.
