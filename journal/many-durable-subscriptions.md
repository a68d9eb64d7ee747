# A thousand durable subscriptions on one STOMP connection

**Problem.** The end-to-end test that opens them, with a receipt for each, took 17.5 s. Each has a native connection of its own, so the time was thought to be quadratic, and the cure to be sharing those.

**A profile said otherwise.** The gateway's thread ran for 4.3 s, and handshakes for 0.6 s. The rest was waiting. Receipts must come in order, so each SUBSCRIBE waited for the last one's answer,
and a new session takes several round trips to etcd and to disks. Only about 2.5 s was quadratic: after each turn of any native client, the connection added up the buffers of all of them.

| Option | Why not, or why |
|---|---|
| Share native connections | It would save the handshakes and descriptors, and none of the waiting. Checkpoints and pauses apply to a whole connection, so one subscription's missing ACKs would hold up the others, unless the client protocol changed |
| Queue the receipts alone | A receipt marks an exact point among its subscription's messages, so those must wait with it |
| Open up to 64 early, and hold all their output until their turn | Chosen. Any other frame waits for them, and a refusal is made in its turn, so the client sees the same order |

Each adapter now also keeps its own part of the connection's total of buffers. With both changes the test takes 4.5 s on a busy machine, including the cluster's start and a thousand SENDs. They were not timed apart.
A turn of the STOMP connection itself still visits every adapter.
