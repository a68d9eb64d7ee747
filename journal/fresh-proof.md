# No authority without fresh proof

**Status: stands.** It replaces the fallback in [quota-is-taken-once-at-each-broker.md](bugs/quota-is-taken-once-at-each-broker.md), and closes what
[replacement-at-the-same-address-is-forgotten.md](bugs/replacement-at-the-same-address-is-forgotten.md) left.

Several faults had one shape. A broker admitted, granted or refused something by what it had last heard, though it had reason to think that this was out of date.

## Room in a quota

**Problem.** If the root of the usage tree was silent for two heartbeat timeouts, each broker granted itself the remaining room. With a quota of 10, two brokers took 20.

| Option | Verdict |
|---|---|
| Leave each broker a standing share of the room, for use while it is cut off | Not built. The others could never use the share of a dead broker, so a tenant could not reach its quota |
| Keep the counts by log at the root, which would also end double counting | Not built. The root would get every tenant's change at every broker, which is up to 320,000 readings a second with 400 tenants and 80 brokers |
| **Only the root's answer grants room** | Chosen. It deletes the fallback |

**Cost.** New sessions and publishers' names of a tenant with such a quota wait while the first stream has no primary in reach. Names that exist do not. An operator can lift the quota, which releases the waiting requests.

**Test.** `ASilentFirstStream.LetsNoQuotaBeTakenTwice`. [A later check](checking-clients-and-tenants.md#quotas) found that the usage in any other log that is out of reach can still be taken again.

## A refusal

**Problem.** A broker that woke from a pause reported the sessions that it still took itself to hold, and their new primary reported them too. For about 0.15 s a tenant with 63 of its 100 subscriptions was refused.
Only a new primary allowed for a double count, and only its own.

| Option | Verdict |
|---|---|
| Add up a hash of each counted log beside the usage, and refuse only if every log is there exactly once | Not built. It needs no timer, but requests beyond a quota would wait for as long as any log is down |
| Ignore the other brokers' usage while the counts are unsettled | Not built. A request that is plainly beyond its quota would wait for as long as faults go on |
| **Refuse only by the least count since they were unsettled** | Chosen. It mirrors the rule that makes requests wait by the greatest |

The first readings on any link of the tree that has been made again are marked as unsettled, in both directions. A first attachment is not, since a new process holds nothing that it has not taken over.

**Cost.** A request that only the doubtful count would refuse waits up to eight heartbeat timeouts. The rule rests on those timers, so the Spin model of reservations does not cover it.

**Test.** `ABrokerThatReturns.*`, of whose 24 cases 8 failed.

## A cloned machine

**Problem.** A clone of a whole device reads and sends what the original would after a power cut. So the original was not listed as a former machine, and `weir tenant revoke` exited 0 while it went on admitting the credential.

| Option | Verdict |
|---|---|
| List the former machine after every reboot | Every power cut would make `revoke` exit 1 until an operator answered |
| A lease that only etcd renews | An outage of etcd would stop all tenants |
| **A lease of 40 s that etcd or any peer renews, which `revoke` waits out after a reboot** | Chosen. Both accept only the later process |
| Also record clean stops, so that an orderly reboot needs no wait | Not built. The change applies at once, and only the command waits, for 48 s at most |

A peer renews the lease by echoing this broker's clock in a heartbeat, so frames that lay unread during a pause renew nothing. Time for which the machine was suspended counts, as for [a stream's lease](site-lease.md).
The operator's tenant is exempt, because the only survivor of a disaster has neither peers nor etcd until the operator mends it. Such a broker can take no order that needs etcd.

*Wrong guess:* that a process could leave its successor the end of the wait on the boot clock. The simulator gives each process a clock of its own, as time namespaces can. The record now only says that a wait is under way, and is written again when it is over.

**Cost.** One more write to etcd after a reboot, and a read each second by a broker that has had no peer for 10 s.

**What it assumes.** The clone meets the brokers that the original still reaches. It has the same roles, so it calls the same partners and relays. Two originals that reach only each other do renew each other's lease,
but their streams stop within 40 s, so they have no new event to show.

**Test.** `TenantLeases.*`.

## A restore

**Problem.** A restore put back the tenants' records with everything else, so a revoked credential worked again, and `weir status` exited 0. Nothing in the cluster can know of a revocation that it has lost.

| Option | Verdict |
|---|---|
| Brokers wait for a command before they start | It would break the promise that a restored cluster starts unaided, also without security |
| One confirmation for the cluster, in the membership | Not built. A cluster with no tenants would need it too, before its first could connect |
| **Each tenant's record names the latest [timeline](timelines.md) in which the operator has vouched for it** | Chosen. A new tenant needs nothing, and a confirmation cannot be seen apart from the revocations before it, since they are one record |
| Let a confirmation cover every timeline up to its time of day | Not built. A clock that was ahead would cover the next restore too |

The timeline rises only when the first log has saved its break, which is after the brokers have begun to admit clients. In the simulator a revoked credential got in 21 times in that gap.
So a broker whose folder is a copy admits no tenant until one of its logs runs with an intact seal. Beside a healthy cluster that takes as long as it needs to catch up on one log.

Each log that starts later raises the timeline again. `weir tenant confirm` therefore first waits up to 20 s for every log to start, and says so if one has not.

**Cost.** One command after each restore of a secure cluster. A break that begins a timeline keeps tenants out even if etcd lost nothing, but everybody is told `data_lost` then anyway.

**What remains.** Somebody must be admitted to confirm, so the operator's credentials are those of the backup. An undeclared rollback of blocks keeps tenants out only once some client has revealed it.

**Test.** `RestoredTenants.*` and `restored_tenants_test.py`.

## What an independent check then found

[It found](checking-clients-and-tenants.md) two more wrong answers about quotas. [Counts that name their logs](counts-that-name-their-logs.md) close both, and replace the rule of "A refusal" above.
