# One burst takes a broker to twice its memory limit

**How it showed.** A burst of 25 MB to thirty sessions took a broker to twice its limit of 256 MiB.

**Cause.** By reading, `edge_backlog_bytes` does not follow `memory_limit`.

**Fix.** None yet. Capping it at an eighth of the limit is the first thing to try.

**Test.** None yet.

**Cost.** None.

**Found by** an independent test of the clients and tenants.
