# A link was closed as idle while a large summary was crossing it

**How it showed.** The audit's series `far` failed once, with a round trip of a second. A relay with 10,000 entries in its summary got nothing from
a far stream, and its link to that stream's primary was closed and made again every ten seconds.

**Cause.** A link is closed when neither end has wanted it for 5 s, and a broker learns that its peer wants it only from heartbeats. Those were
queued behind the summary, which TCP needs several round trips to send on a new connection. Each new link began the summary again. This was
worked out from the times in the brokers' logs.

**Fix.** A link is not idle while the peer's last heartbeat says that it is wanted, or before the first has come. One that is silent is closed as before.

**Test.** `IdleLink.IsNotClosedBeforeThePeerHasSaidThatItIsNotWanted`.

**Cost.** None.

**Found by** the audit.
