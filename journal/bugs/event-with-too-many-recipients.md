# An event with very many recipients stopped its sessions for ever

**How it showed.** One event matched 330,000 subscriptions. The client hung up on its frame, reconnected, and was sent
the same frame again.

**Cause.** A Deliveries frame could end only between events, and nothing bounded one event's recipients.

**Fix.** Every frame for a client ends in one function, which turns a frame of over 4 MiB into Part frames. The client
joins them and handles the whole as usual. The simulator now stops on a longer frame for a client.

**Test.** `LongFrames.*` for the broker, and `Subscribing.GetsAnEventWithMoreRecipientsThanAFrameHolds` for the client.

**Cost.** There is a new type of frame, 42, under the same version of the protocol. It is sent only in place of a frame
on which an older client would have hung up anyway. Such a frame is copied once more at each end.

**Found by** the independent review of `6f17164`.
