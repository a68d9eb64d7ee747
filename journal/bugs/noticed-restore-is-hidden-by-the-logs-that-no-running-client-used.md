# A noticed restore was hidden by the logs that no running client had used

**How it showed.** After a restore of everything, one running client showed one log to have gone back. The others went on as if nothing had happened:

- If that log was a stream, a session got later events under a filter that it had replaced, and was told only of lost events.
- If it was a session group, other groups' sessions skipped lost events in silence, and so did snapshots and replays.
- Either way, a sequenced name of another stream published a number twice.

**Cause.** A break belonged to one log. Only unknown names, and sessions without filters, heeded those of others.

**Fix.** A break at which every stream started from disks too is recorded in the membership as a `WholeRestore`. Each session group then logs a break at its own start of that time, which replaces the rule for sessions
without filters. Snapshots, replays and new sequenced processes heed the record itself.

**Rejected.** A break in every stream would need less code. But those come one after another, so a subscriber that accepts gaps at once would be told for each. It would also end publishers that have shown that they lost nothing.

**Test.** `Restore.ThatOnly...`.

**Cost.** Every session and sequenced name is told of a noticed restore, though it may have lost nothing. The same holds if only two disks go back while the whole cluster is down, since that looks no different.
A session is told twice if it is owed events of the backup's last moments. Starts are paired by their times of day. A group that [started late](group-that-starts-late-after-a-restore-logs-no-break.md) at first logged no break.
The notice of a stream's gap may come before the group's break, so it says to check the filters too.

**Found by** independent tests of restores and of the operator's tools.
