# A second resumed subscription got nothing while a site was down

**How it showed.** Its missed messages, and a DISCONNECT, waited for as long as the first subscription's RECEIPT did.

**Cause.** All the output of a subscription that was opened early was held, to keep receipts in order. A waiting DISCONNECT had no
time limit.

**Fix.** Only the answer and what follows it are held. A DISCONNECT's 20 s run while it waits too.

**Test.** `Stomp.MissedMessagesAndADisconnectDoNotWaitForEverForAnEarlierSubscription`.

**Found by** an independent test of the clients.

**Cost.** A subscription's missed messages can precede its RECEIPT.
