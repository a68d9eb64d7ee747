# One byte kept a buffer of 4 MiB

**How it showed.** Each of a tenant's connections sent a frame of 4 MiB and one byte more. The broker went far beyond
`memory_limit`, and unloaded another tenant.

**Cause.** A buffer kept its allocation until it was empty, and the tenant was charged for the bytes in it. Output buffers had the
same fault. The bodies of HTTP requests, which belong to no tenant, also counted towards shedding one.

**Fix.** After each read and write, a client's buffer of over 64 KiB that is under a quarter full moves to a smaller allocation. A
tenant's weight counts its buffers by capacity (`Network::bytes_held`). The bodies of HTTP requests are counted apart, and are
left out of the reading that decides shedding.

**Test.** `EventLoopTest.AFewBytesOfInputDoNotKeepALargeBuffer`, `EventLoopTest.OutputIsCountedByCapacityAndShrinksAsItIsSent` and
`HttpServer.CountsABodyForAsLongAsItsRequestIsKept`.

**Cost.** Up to a third of a large backlog is copied once more as it drains. The limit of twice `edge_backlog_bytes` still counts
contents, so that deliveries alone never reach it.

**Found by** the independent review of `6f17164`.
