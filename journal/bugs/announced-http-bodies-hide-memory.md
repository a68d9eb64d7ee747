# A stranger could hide 128 MiB from the memory limit

**How it showed.** It was found by reading, soon after the bodies of HTTP requests were left out of the memory for which tenants are
shed. A request that announced a body and sent none of it was counted in full. With 128 such connections, which need no credential,
a broker would have let its tenants go 128 MiB beyond `memory_limit`.

**Cause.** A body was counted from when its length was announced, but the parser allocates it only when its first byte arrives.

**Fix.** It is counted from its first byte.

**Test.** `HttpServer.DoesNotCountABodyThatIsOnlyAnnounced`.

**Cost.** None.

**Found by** a developer who was reading the code.
