# Restarts, site by site, turned one log's old loss into a restore of everything

**How it showed.** Both holders of one log went back, while the other sites stayed up. When those were later restarted in turn, every session and sequenced name was told `data_lost`. No release had this.

**Cause.** [A break counts for all logs](noticed-restore-is-hidden-by-the-logs-that-no-running-client-used.md) once every stream has started within a day of it. That was asked again and again, and nothing recorded that a stream had been running meanwhile.

**Fix.** The primary of a stream that has no such start lists the break in `Membership::lone_breaks`.

**Test.** `PartialRestore.OfOneStreamDoesNotBecome...`.

**Cost.** One write to etcd, and a few bytes of the membership for ever, for each such break. A loss that comes to light only after those restarts is still told to everybody.

**Found by** an independent test of that fix.
