# Checking the rules for restores

Somebody who had written none of it tried to break [seals](seals.md), [timelines](timelines.md), [drills](drill-has-its-own-key.md), the
[rebuild after a restore](rebuild-after-a-restore.md), [filters at a gap](filters-at-a-gap.md) and the [confirmation of tenants](fresh-proof.md), on real processes.
Clusters had two to six brokers, and most were secure. Sequenced and keyed feeds, running sessions and an absent one ran through each step. What they had sent
and received was compared after it.

## What was found

| Finding | How it showed | Outcome |
|---|---|---|
| A drill took over the running original | Two seconds after the copy had started, the original's three brokers had exited with `broker_replaced` | Fixed |
| After a restore, a broker with an empty folder served a revoked credential | It answered `weir tenant list` 16 times in 0.85 s, to a revoked administrator | Fixed |
| A write-protected backup was restored write-protected | Its segments had the mode 0400. The tests run as root, which never notices | Fixed |
| `weir status` hid why a secure cluster waited | It printed only that the dead broker could not be reached, while the others were saying what to run | Fixed |
| `chown` counts as a restore where files have no time of birth | On ext4 with inodes of 128 bytes, everybody was told and tenants were kept out | Known issue |
| Two brokers of three wait if one has been copied | Version 0.3.0 went on. `weir rebuild-etcd --without` took a second, and nothing was lost | Known issue |
| A session with no filter in the backup missed 10 of 1,155 later events | They were the first after the restore, from before its group's first fence | It had been told of the gap. The manual now says where that ends |

### The drill

`weir restore --from` kept etcd's data unless that named another address. But a lone member recorded no address, and nor did any member of 0.2.0. With that data the copy's
brokers found a whole etcd that listed the original's addresses, and so called those as their replacements. The earlier tests of drills had left etcd's folder out by hand.

| Option | Verdict |
|---|---|
| Keep data without an address if the folder that it replaces has the same member's id | Not built. It rests on how etcd derives ids, and a wrong guess stops a live cluster |
| **Keep data only if it is known to be from this address, and let a lone member record that** | Chosen. An empty etcd is always safe, since the brokers rebuild it |

`--in-place` refuses such data, which is what a clone of the machines has. The cost is that restoring a backup without an address needs every broker, or `weir rebuild-etcd --without`.
A lone member's data that is copied to other addresses by hand still starts there, as it always has.

### The empty folder

Only a broken seal kept tenants out until the timeline was known, and an empty folder has none. The first two attempts showed nothing, because a log had started before the broker could
admit anybody. With its partner and one more broker down, it was the quicker.

| Option | Verdict |
|---|---|
| Wait until it holds a log | A broker that is draining or full would never admit anybody |
| Wait for a heartbeat from a stream's primary | In a large cluster it may be linked to none |
| **Wait for a heartbeat from any broker that is sure of the timeline, or for a stream of its own** | Chosen. The same heartbeat has the timeline, and in ordinary life it comes with the first link |

A copy still believes only its own logs, since a peer that missed the restore is sure too.

### Clearing lost names too soon

`sequenced_names_test.py` failed once on a busy machine: a new name was told `data_lost` just after `clear-names-lost` had exited 0. Each log that starts from a copy begins a timeline, and each one that is
reported marks the names as lost again. The failure itself did not recur in 16 traced runs, but in one the timeline was still rising when the test went on to clear the names. That is the likely cause, and it is not fixed.
The command could wait for one timeline, as `weir tenant confirm` does, and the broker could refuse while its own is unreported. The test was written before seals, for a restore that a subscriber reveals, and for a while resealed its copy.

That only avoided the race, so the test is back as it was. The command now waits until every log has started and no primary has a loss left to report, and says so if it has waited in vain.
The case of a late holder shows the race at will.

### The two new waits

A rebuild that waits for all brokers costs nothing that was promised: no log could start before all had taken part anyway. An empty and an old etcd were each tried with an empty, a copied and a late broker,
and with a crash in the middle. None needed an operator.

The wait for a witness is a real price. One broker may stay dead, and any may restart or have an old disk, but the three together now need an operator. The evidence is that of a lost write, so it stays.
A seal on etcd's own folder would remove it, since an original etcd has lost nothing. For `chown`, a file's handle could replace its time of change, but handles are not stable on every file system.

## What held

| Tried | Result |
|---|---|
| Kills and clean stops of everything; one old, empty or copied disk, also with a crash during the next start; moving one machine at a time; `--moved`; a drained broker's copy | Nobody was told, and nothing was lost. Segments of 1 MiB were reused throughout |
| `chown`, `chmod`, `touch` and `mv`; remounting ext4, xfs, tmpfs and overlay; kills on a full xfs and tmpfs | The same, but for the known issue above |
| Three moves to new addresses with `--moved`, one publisher sleeping through all | The same |
| Upgrading a loaded 0.3.0, and ones that had been recovered or restored | Nobody was told again. Only the restored one needed `weir tenant confirm`, as the changelog says |
| Restores by `cp`, `tar`, `rsync --delete` and the command, twice running, with kills of the command and of the first start, and with a late or empty broker | Every session and sequenced name was told once, and no old filter yielded a later event |
| A backup of 0.3.0 | Told if the command restores it. Untold by hand, as the fault model says |
| 60 copies of a frozen or killed broker under load, half of them on a read-only mount | The command took each |
| Accepting with 3 to 1,200 filters: with snapshots, with conflation, by STOMP, bare by a client of 0.3.0, and with kills of the process and of brokers | Exactly the events that the filters accept, under the right ids |

A broker that starts long after the others begins another timeline, so tenants must be confirmed again. The command warns of that.

Not tried: the Python, Java and C bindings, power cuts that lose unflushed writes, `weir recover` of a busy stream's backup, NFS, and clusters of over six brokers.

## The tests that were replaced

| Tests | Verdict |
|---|---|
| `restore_known_issues_test.cpp` | As strict. Each removed case is a plain test in `accepting_once`, `busy_backup`, `gap_filters`, `missed_restore` or `timeline` |
| `restore_test.cpp`, `late_notice_test.cpp`, `etcd_fork_test.cpp`, `given_up_site_test.cpp`, `identity_test.cpp` | As strict. The rolled-back witness and the slow clock are now limits of the fault model |
| `etcd_loss_test.py`, `gaps_test.py`, `recover_command_test.py`, `operator_mistakes_test.py`, `folders.pml`, the simulator's checkers | As strict, or stricter |
| `backups_test.py`, and the cases that moved from `upgrade_test.py` to `released_clients_test.py` | Weaker. Seals gave the restore away, so six cases passed without the receipt or the floor of IDs that they are about. They now reseal the copy first |
| `upgrade_test.py` | Its restore of a release's backup goes untold, and nothing showed that the command tells. A case now does |
| `run_state.cpp` | Looser by design: the simulator's operator gives up a dead broker whenever status names a witness that vouches for nothing |
| `notice.pml` | Its successor models how logs learn of a restore, but not how a sequenced name is told. Only stories cover that now |
