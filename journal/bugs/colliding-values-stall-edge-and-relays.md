# Chosen values stalled an edge and its relays

**How it showed.** A tenant worked out IN lists whose numbers all had one place in a summary's hash table, and stalled its edge
and the relays of its site.

**Cause.** The table's hash, and that of the counter of distinct values, had no secret.

**Fix.** Every table whose keys a client can choose uses `keyed_hash` (`src/base/keyed_hash.h`), whose secret is drawn when the
process starts. The simulator and the unit tests fix the secret, so that they repeat themselves. The key of a long string in a
summary crosses the network, so it keeps its public hash: two strings that collide there are one key, which costs no more than one
string does.

**Test.** `KeyedHash.*` shows that the secret matters, and `tests/end_to_end/hash_tables_test.py` that no table lacks it.

**Cost.** Two multiplications for each look-up. Two brokers may estimate the number of distinct values slightly differently.

**Found by** the independent review of `6f17164`.
