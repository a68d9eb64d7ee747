# A slow name server stalled all of a broker's STOMP clients

**How it showed.** With one of two name servers silent, an open STOMP connection got 7 receipts in 40 s, in place of
775.

**Cause.** The library called `getaddrinfo()` for every connection, on the thread that all of a gateway's clients share.

**Fix.** `HostLookup` looks names up on threads of their own. The process remembers each name's last address, and uses
it while the name is looked up again.

**Test.** `Api.ALookUpOfAHostsNameHoldsUpNoOtherClient`.

**Cost.** The first connection to a name takes up to 5 ms longer. After a name has moved, connections go to the old
address until a new look-up has ended.

**Found by** the independent review of `6f17164`.
