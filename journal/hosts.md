# Keeping copies on different hosts

**Status: stands.** The roster names each broker's machine, and a log's two copies are placed on different machines.

The guide advised several brokers to a machine, and the layout gave each log's backup to the next broker on the list. With
three hosts of four brokers, listed host by host, 15 of 28 logs had both copies on one host. `tests/end_to_end/hosts_test.py` finds the same
15 on the old program.

The simulator got hosts first. A third of its seeds put one to four brokers on each, one kind of round takes a host's power and
all its disks, and the checker `copies_apart` wants the copies on two hosts before that round and at the end. **233 of seeds 1 to
1,000 failed**, with complaints such as "sessions-a1-0 is held by a1 and a2, which are both on host-a1". After the change, seeds 1 to 24,000 pass, with
6,473 hosts lost among them.

## The layout

A roster entry now names its machine. With one broker to a machine nothing changes: those of seeds 1 to 100 that
draw no shared host give the same trace as before, to the byte.

| Considered | |
|---|---|
| Keep the ring in roster order, and only skip the primary's machine when choosing a backup | The first host would still lead all four streams of a site, and one host's loss would move them all |
| Deal the founders' IDs round the hosts when the roster is made | Joining would move least. But a host that joins later has its brokers in a row, so the other mechanism is needed anyway |
| **Order the ring by each broker's number on its machine** | Chosen. Its price is that a new machine shifts the slots after its own, so more roles move when it joins than before |

Only the last was built. Two cases needed more than the ring. If the number of streams in a site is a multiple of the number of
machines, every backup's slot is on its primary's machine, so the streams trade slots; going on to the next slot would have given
a relay a backup too. And if one machine has most of the brokers, they stand in a row at the ring's end and would all choose the
same heirs, so each starts further along.

## Moves

A move replaces one holder at a time, and the primary is one of every pair on the way. So a log whose best primary is on its
present primary's machine would pass through a pair on one machine. It now goes round: the primary hands over to the best backup,
which takes the best primary on. If that backup cannot reach the best primary it hands the log back, so this is tried only once in
ten `settle`s.

## Choices

- **A site with one host** keeps its backups in another site. A site with one broker already did, and an acknowledgement is
  supposed to mean that one machine's loss costs nothing. It costs a round trip between sites, so `weir plan` says so.
- **A full disk** does not bring copies together, since a refused publish loses nothing. **A drain** does if no other host is left,
  since it is an order.
- **With no other host up**, a log pairs on one host rather than stop. `weir status` exits 1 until the copies have parted. It only
  warns if the roster has one host in service, because nothing could then ever make it exit 0.
- **With a broken link to the only broker on another host**, a log stayed paired on one host, in 8 of seeds 1 to 5,000. The checker
  was at first made to excuse that, since the primary could not know whether its backup reached that broker. A second reader found that
  the check had been right. The backup now says so in its reports of progress, the primary hands the log to it, and the check is as it was.

None of this runs for an event or a change. A primary compares a few more machine numbers in each round of chores.

## A folder for each host

A host's folder has no inventory, only `host.toml` with the names of its processes. The founders' file lists every broker, so a copy
in each of 1,000 folders would come to some 80 MB. Only the first eight hosts of each site get it, and the other brokers join as
late ones do. `weir up` keeps one flat folder, since all of it stays on one machine.

To see what one host's key is worth, we used a broker's key from one folder to overwrite the credential hash of a firm in etcd. The
matching credential, refused before, could then administer the cluster. The folders therefore limit whom a thief can pose as to
clients, and little else, and [security.md](../docs/security.md#certificates) says so. etcd's own roles would not close
this, since every broker must write placements and may change firms.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

| If | Then | Who says so |
|---|---|---|
| A site has one host, or only one that is up, and there are other sites | The second copy is in another site, and acknowledgements wait for that round trip | `weir plan` warns of a site with one host |
| No broker on any other host is up | The log goes on with both copies on one host, and separates them when another host is back | `weir status` exits 1, and names the host and the logs |
| The copies are on one host after such a failure, and no other host has room | They stay together until one has | `weir status` exits 1, and names the host and the logs |
| Every broker is on one host, or all the others are drained | Both copies are there. Losing that host's disks loses them | `weir plan` and `weir status` warn, and exit 0 |
| The only room is on the other copy's host | The log stays on its full disk, and refuses publishes | `weir status` warns of the disk |

### Replaced brokers

The protocols above assume that a broker's id stands for one process at a time. A process that enrols at a new address therefore raises
its name's **tenure** in the membership, and saves the number on its disk. Every greeting between brokers carries it. A peer that knows
of a later tenure closes its links to the old process and tells it why, so each peer sees only a broker that came back with an empty
disk. A disk of an earlier tenure cannot take the name back ([`core/cluster/membership_watcher.h`](../src/core/cluster/membership_watcher.h)).

Two machines may also have one address, so a greeting carries the process's **start** too: the revision that etcd had reached when it
started, and a rank to break ties. A peer deals only with the latest process that has greeted it, and tells any other so. That one marks
its disk as displaced and starts again. Every new process polls most of the [witnesses](../src/core/README.md#when-etcd-loses-writes), so an earlier one soon
meets a peer that knows of it.

A displaced disk, or an empty one at a former address of the name, must **challenge** the holder. It calls the holder's address, and sets a
flag in the membership, which the holder or any peer that is linked to it clears. It gets the name only if the call goes unanswered and
the flag stands for ten times `heartbeat_timeout`. An empty disk also needs an operator to have retired the holder, which may only be paused.

### Draining, replacing and moving

- **Remove a broker.** `weir drain BROKER` moves its roles away, and waits until every broker knows, no log is on its way
  there, and it is no longer needed as a [witness](../docs/runbooks.md#too-few-witnesses-answer). It then waits up to a minute for the brokers that use it as their relay to
  move. With `--retire` it is gone for good.
  Several dead brokers may be retired in any order. Leave their hosts in the inventory, since names follow the order of the list.
- **Replace a broker.** Start it with an empty data folder, at the same address or a new one. It catches up from its peers. So
  does an [etcd member](../docs/runbooks.md#an-etcd-member-will-not-serve) at the same address. Give a new machine its folder from the
  newest plan, so that it knows of every broker that may have data.
  - A broker at a new address takes the name for good. If the old machine boots or wakes, its peers refuse it, and it exits with
    `broker_replaced`. Its folder is left alone, and can still be used at the new address, like any old disk.
  - A replaced machine that boots with an empty folder exits too, if it or any broker can reach the present holder. Otherwise it logs
    `name_withheld` and waits, because a holder that is frozen or cut off looks like a dead one, and may have data. To move the broker back
    there, stop the holder and retire it with `weir drain --retire`. The old address gets the name ten times `heartbeat_timeout` later. Wait for that, and
    then give it work again with `weir drain --undo`. If status shows it as down, that came too soon, so retire it again. A broker whose logs have nowhere else to go, as in a
    cluster of two, cannot be retired. Give it a `port` that it has never had instead, and undo any drain that you began.
  - If a host name or a floating address passes to the new machine, the process that started last has the name. The other exits with
    `broker_replaced` once it meets a peer that knows of both, and does so at every later start while its rival is running. If
    the old machine merely boots, it is the one that started last, which counts as a restart with an old disk.
- **Move an etcd member.** Stop it, change its host in the site's `etcd` list and nothing else, run `weir plan` with the same `--out`, and start it on the new
  host. It takes its former entry's place, which needs the other members to be working. Then give every other machine its new
  folder and restart it, one at a time, so that all know the new address. If the former machine starts again, its member exits and says
  why, even if it has been wiped. For that, `weir plan` counts the moves, as `etcd_moves` in its copy of the inventory and as `moves` in each member's file. A member takes
  another address's place only with a higher count, so raise it yourself if you write those files by hand, plan into a new folder, or had
  an earlier build plan the move. A member that is refused says which count it needs. If etcd loses its data, the members write their counts into
  the new one. A move waits five seconds for that if it finds no count.

### Copies in two sites, and room

Brokers measure the round trips between sites. Streams are kept in the sites that are nearest each other, and a session's backup in the site
nearest its own. Logs move again if a round trip stays clearly different for half a minute.

A log never goes to its other copy's host merely for room. A broker that has `session_imbalance` more sessions than a new one gives it a group every ten seconds.
