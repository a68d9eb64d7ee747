# Connections beyond a quota were kept

**Found by** a review of the documents and the journal.

**How it showed.** With a quota of two connections, a tenant opened two at each of two brokers at the same moment, and kept all four.

**Cause.** Connections [are not reserved](quota-is-taken-once-at-each-broker.md), and nothing looked at them again once the counts had arrived.

**Fix.** Each new connection is checked once more, at a random time two to four heartbeat timeouts later. If the tenant is over its quota then, the connection is closed with `unavailable`, and its client tries again.
It is judged by the higher of the present quota and the one that admitted it, so lowering a quota still closes nothing.

Reserving was not chosen, because every client of a failed broker would then wait for the first stream's primary.

**Test.** `TenantTerms.ConnectionsThatTookTheSameRoomAtTwoBrokersAreNotKept`, seen failing, and `.ANewConnectionIsKeptThoughItsQuotaIsLowered`.

**Cost.** The excess still lasts for up to four heartbeat timeouts, and stays if the counts cannot arrive in that time. Two brokers may both close a connection where one would have been enough.
