# A forked child kept a dead publisher's name

**Found by** an independent test of the clients.

**How it showed.** The holder was killed, and its standby waited for as long as a forked worker lived.

**Cause.** The child had copies of the sockets, so the broker saw no hang-up.

**Fix.** A handler of `fork` replaces the child's copies with sockets that are not connected.

**Test.** `Api.AForkedChildDoesNotKeepItsDeadParentsConnectionOpen`.

**Cost.** A child that takes over its parent's `Loop` has to reconnect.
