# Messages went on after an UNSUBSCRIBE's receipt

**How it showed.** An UNSUBSCRIBE with a live `id` and another durable name got its RECEIPT, and the subscription went on.

**Cause.** The name was acted on, and the `id` ignored.

**Fix.** The frame is refused if the two disagree.

**Test.** `Stomp.AnUnsubscribeWhoseIdAndNameDisagreeIsRefused`.

**Found by** an independent test of the clients.

**Cost.** A client that sent such a frame gets an ERROR.
