# `weir recover --all --empty` gave up copies that `--all` would keep

**Found by** an independent test of the fixes to restores. **Fixed for streams here, and [for session groups later](../best-copy.md).**

**How it showed.** Both holders of a log came from a backup, and the operator ran only `--all --empty`. The backup's last values and sessions were gone, and clients were told `data_lost`.
The runbook said that this command starts afresh only the logs that `--all` cannot recover.

**Cause.** `--empty` did what it did in 0.2.0: it started afresh whatever had no current copy. `--all` had since learnt to [go on from an older copy](holders-restored-alone-could-only-be-started-afresh.md).

**Fix.** The command gives a stream the order of `--all` first, and starts it afresh only if its broker says that the copy will not do. `weir recover LOG --on BROKER --empty` still starts any log afresh.

**Why groups stay.** Trying a group's older copy first was built and undone. A session that accepts the gap then gets events by [filters that it had replaced](accepting-a-gap-covers-a-later-restore.md), and the reproduction of that
bug gives just this command. The two reproductions leave the same bytes, but for a filter that changed in what is lost. One demands the backlog under the copy's filters, and the other forbids it. So the operator must
choose: `--all` keeps the sessions, and `--all --empty` makes sure that none has old filters. The runbook and the help say so.

**Test.** `test_all_empty_keeps_the_last_values_of_a_streams_older_copy`. For groups, `test_all_empty_does_not_yet_keep_the_sessions_of_older_copies` is expected to fail. Its check passes with `--all` alone.

**Cost.** One more order for a stream that must be started afresh all the same.
