# An ACK far behind a waiting frame is not read

**How it showed.** A STOMP ACK is not read behind 16 MiB of waiting frames, or 64 KiB once the tenant's buffers are half full. If
those frames wait for room that the ACK would free, the connection hangs.

**Cause.** Frames that are read ahead are kept in memory, which is bounded.

**Fix.** None yet.

**Test.** `Stomp.AnAckFarBehindAWaitingFrameIsStillUnreadIfBuffersAreScarce`, which is expected to fail.

**Found by** independent tests and reviews.
