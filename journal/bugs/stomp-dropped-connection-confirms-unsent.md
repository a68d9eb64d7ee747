# A STOMP connection that was ended for memory confirmed what it had discarded

**How it showed.** Durable subscribers over TLS were ended because their tenant's buffers were full. Several never got one
event, not even on resuming.

**Cause.** Whatever was no longer in the output counted as sent, and ending the connection emptied the output.

**Fix.** Nothing more counts as delivered once the transport is closed, and before that only what the client's TCP has
acknowledged.

**Test.** `Stomp.OutputThatWasDiscardedIsNeverConfirmed`.

**Cost.** A few more repeats after such an ending.

**Found by** the independent review of `6f17164`.
