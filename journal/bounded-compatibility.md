# Which earlier programs a release works with

**Status: stands.** What any release stored opens whole. Clients of 0.3.0 and later are served, and earlier ones are refused with a message that says what to upgrade.
Brokers link only with those that share a version of the peer protocol. [The schemas' page](../src/protocol/schema/README.md#changing-a-format) has the rule.

## The problem

Version 0.3.0 promised to serve the clients of every release. Those of 0.2.0 and 0.1.0 have no receipt, do not say under which name they publish, do not renew a snapshot,
and send nothing while they pause. The brokers made up for each lack by inference, and four of the known losses and wrong answers were the cases that inference could not reach:
a tenant's old client could not reveal a restore, its screen lacked the keys that a widening added, its standby could publish a number twice, and its holder was fenced while it paused.
Each had a test that was expected to fail.

## The options

| Option | Outcome |
|---|---|
| More inference | It cannot work. A tenant's word for a restore could stop everybody's sessions, and a client that does not know a frame cannot answer it |
| Serve them, and document the losses | That was 0.3.0. A note does not mend a wrong answer |
| A third protocol, without the flags | It would refuse clients of 0.3.0 too, or need both |
| **Refuse protocol 1 at the Hello** | Both old releases print the broker's message and exit 1, before any Open is read |

Three flags of an Open said which frames a client understood. Every client of 0.3.0 sets them, so brokers now ignore them. Refusing an Open without them was
rejected: a small client that skips unknown frames works as it is. Our clients still set them, since they speak the same version as brokers of 0.3.0, which read them.

The client no longer holds an Open back until the Welcome has shown the broker's version. It offers only version 2, which an older broker refuses before it reads anything else.

The product lost about 270 lines and gained about 100, which is well short of the 500 that a count of comments had suggested. Most mentions of old releases concern stored data, and stay.

## What refusal does not mend

**A subscription with leaves** that 0.2.0 stored does not say whether it had a snapshot. The first guess was that only 0.2.0's records were in doubt. But 0.3.0 wrote "no snapshot" as the same absent field,
also when it copied an old record into a snapshot of the log. So that value now means "unknown", a widening renews it, and "none" has a new number.
The cost is that a subscription which asked 0.3.0 for leaves alone gets snapshots that it did not ask for. Their rows are true, while the other mistake leaves a screen without keys for good.

**A last value** that 0.2.0 stored under a public name has no owner, unless the name's last process published it. Nothing can work the owner out.

| On `weir tenant delete` | Outcome |
|---|---|
| Keep them silently, as 0.3.0 did | The deleted tenant's values stay in every snapshot |
| Drop them | [It drops other tenants' values](bugs/deleting-a-tenant-after-an-upgrade-drops-anothers-last-values.md) |
| One switch, to keep or drop all | An exchange's values would go with a vendor's |
| **List the names, and exit 1 until each is kept or dropped** | The operator knows whose feed each name is |

The names to drop are saved in the tenant's record with the deletion itself, so the streams act on them after any failover, as they do for the tenant's own values.
The cost is that the command needs an answer from every stream, and asks again at each deletion for as long as such values are kept.

## A broker that is upgraded before its peers

It can link with none of them, and the operator's way back is to start the earlier release on the same folder. But a broker raised its folder's format as it started, and the earlier release then refused it.

| Option | Outcome |
|---|---|
| Raise the format only once the broker has joined | Tried, and not enough. The label stayed, but within five seconds the broker had written to the folder |
| Raise it at the first link | The journal is written before that, and a link needs the roles that write it |
| Record each broker's version in etcd | Brokers of 0.3.0 record none, and a record does not say whether its broker still runs |
| **Call the peers first, and write nothing until then** | They answer with their versions, as every release does for a process that wants a broker's name |

`UpgradeGate` makes those calls, to the members that the folder lists, and only if its format is an earlier one. It opens if any peer shares a version, or if none answers.
It waits and does not exit, so hosts that are restarted at about the same time need no order. As first written it would also have held back a copy at other addresses while its original ran, which is how an upgrade is rehearsed. So it applies only at the address that the folder has.

The first start after an upgrade takes up to 3 s longer if a peer's machine is silent. If every older broker is paused or out of reach for that long, the folder is upgraded.
A broker with an empty folder knows no peers, so it enrols, and both sides then log `peer_incompatible`.

## Tests

`released_clients_test.py` runs the programs of all three releases against this build, and this build's against their brokers. `upgrade_test.py` opens formats 4, 5 and 6,
and has `SubscriptionWithLeaves` and `ValuesWithoutAnOwner`. `mixed_brokers_test.py` compares a folder byte for byte after a failed attempt.

Tests that use raw frames had passed for old clients without meaning to, since they left the flags out. Once they were sent what real clients are, the test that a spy cannot see a rival failed:
positions differ with the offsets. They are encrypted, as receipts are, so it now compares their sizes and which are equal. Three tests of the gateway had likewise run against a broker without bookmarks.
