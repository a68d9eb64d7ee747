# weir tenant list outgrew a frame

**How it showed.** With 400 tenants that had long entitlements, the command always failed, and blamed the connection.

**Cause.** A reply was one frame, however long.

**Fix.** Every frame for a client ends in one function, which turns a frame of over 4 MiB into Part frames. The client
joins them and handles the whole as usual. The simulator now stops on a longer frame for a client.

**Test.** `Api.AReplyMayBeLongerThanAFrame`.

**Cost.** There is a new type of frame, 42, under the same version of the protocol. It is sent only in place of a frame
on which an older client would have hung up anyway. Such a frame is copied once more at each end.

**Found by** the independent review of `6f17164`.
