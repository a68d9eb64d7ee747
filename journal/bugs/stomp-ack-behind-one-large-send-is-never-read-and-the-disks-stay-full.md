# An ACK behind a large SEND was never read

**How it showed.** With full disks, the ACK that would have freed them stayed in the socket behind a SEND of over 64 KiB.

**Cause.** While a frame waited, no large frame was given room, even when reading ahead for ACKs.

**Fix.** Reading ahead takes large frames while the tenant's buffers have room.

**Test.** `Stomp.AnAckIsReadBehindALargeSend`.

**Found by** an independent test of the clients.

**Cost.** A connection that waits may hold large frames in memory, within its tenant's buffers.
