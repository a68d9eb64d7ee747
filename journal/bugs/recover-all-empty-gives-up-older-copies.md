# `weir recover --all --empty` gives up copies that `--all` would keep

**Found by** an independent test of the fixes to restores. **The documents are mended, and the behaviour is not changed.**

**How it showed.** Both holders of a group came from a backup, and the operator ran only `--all --empty`. The backup's sessions were gone, and were told `data_lost`.
The runbook said that this command starts afresh only the logs that `--all` cannot recover.

**Cause.** `--empty` does what it did in 0.2.0: it starts afresh whatever has no current copy. `--all` has since learnt to [go on from an older copy](holders-restored-alone-could-only-be-started-afresh.md), and the runbook was not changed with it.

**Why it stays.** Trying the older copy first was built and undone. A session that accepts the gap then gets events by filters that it had replaced, and the reproduction of that bug gives just this command.
Both are mended only if such a session keeps its backlog but gets nothing until it has set its filters again. Released clients could not do that, and it has not been tried.

**What changed.** The runbook and the help say what the option gives up, and to run `--all` first. The known issue about old filters names it.

**Cost.** None.
