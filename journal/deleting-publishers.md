# Deleting publishers' names

**Status: stands.**

## The problem

A name was kept until its tenant was deleted. Each unnamed run of `weir pub` made one, so with a quota of five the sixth run was refused, and the default lasted a week at one run a minute. A retired feed's last values stayed in every snapshot.

A name's record does four jobs, and forgetting it breaks each of them in silence:

1. Its IDs rise. A running subscriber remembers the highest ID of each name, and would drop those of a name that began again at 1.
2. It keeps the name in one stream. A subscriber that is behind could get the new stream's events first, and would then drop the old one's.
3. It recognises what a process sends again after a failure.
4. It has the last sequence number, which recognises what another process sends again.

## What is left of a name

| Option | Verdict |
|---|---|
| Forget it once its events are trimmed, and begin all later names at the time of day | This was the plan. Not built. IDs would rest on clocks, and each new name would need a fresh read of etcd to learn that any had been freed |
| The same, with a floor for IDs in etcd | Not built. It needs that read too, and shows tenants each other's counts. And an old disk could put the old binding back in a rebuild of etcd, with the same rank as the new one, so that two streams had the name |
| **Keep a small record that takes no room in the quota** | Chosen for names that users give. Nothing about bindings, rebuilds or IDs changes |
| **Forget it altogether once its events are trimmed** | Chosen for generated names, which nobody may use again. The broker refuses a name of that form unless the client says that it has just made it up |

A deletion is logged as an opening by a process that does not exist. So the last process is fenced whenever it returns, instead of sending again, and every request that quotes the old claim is void, late copies of the order among them.
Last values expire as those with a time to live do, with leaves, and the next process waits until they have.

Records that cost nothing would let a tenant fill a stream and etcd. So a stream keeps 10,000 of each tenant free, and counts the rest. Opening a deleted name needs room, as a new name does.

## The sequence number

| Option | Verdict |
|---|---|
| Forget it | Not built. A feed handler that is started again from its file would have everything delivered twice, and nobody would be told |
| Keep it | Not built. A feed that begins again at 1 would have all its events called duplicates |
| **Refuse the next process until it gives `resume_after` or a higher epoch** | Chosen. Only its user knows which of the two it is |

## Generated names

A clean close deletes one. If its process was killed, or the close was lost in a failover, the name is deleted after a day's absence. That ends a process which was only cut off for so long, with an error. The absence is counted in memory,
so it begins again with each new primary. Names that clients of 0.3.0 generate look like any other, and need the command.

*Wrong guess:* that the names should begin with `~`, as those of temporary sessions do. Brokers of 0.3.0 refuse that as a public name, so the operator's unnamed `weir pub` would have failed there. They are `pub~` and 12 digits.

## Bindings that lead nowhere

A broker counted every binding that it wrote for a tenant against the quota, because a client can abandon a name before any stream has it. That count could never fall, since the broker that wrote a binding did not learn what became of it.
Now a tenant that has a quota is bound only by the stream's primary, which takes one off the count when the stream takes the name. Any other broker only reads, and redirects. A new name costs etcd a read and a write, where it cost two writes and one that failed.

## In the simulator

`--days` adds epochs, times to live and deletions to `--keys`. The checker of keys requires that no value goes before its time or without a deletion, and that each has gone in the end. That of sequences compares pairs of epoch and number.
