# An etcd member put its data aside as it started

**How it showed.** In the audit's series `etcd` (seed 58577, on an overloaded machine) two members started together. One put its
data aside, and etcd had no majority from then on.

**Cause.** It came with [the fix for forks](etcd-forks-when-a-member-returns.md). A founder gives way to a rival founder, and both
were recognised by a list of members of which none has served. But etcd shows just such a list for a moment while it replays its
log.

**Fix.** A member gives way only if its log on disk has no entry from any leader. The watchdog looks for a rival only if its
member was started as a founder.

**Test.** `Founding.NeverDisplacesALogThatALeaderHasWrittenTo` checks the rule. The race itself has no test but the audit.

**Cost.** None.

**Found by** the audit.
