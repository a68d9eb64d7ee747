# Founding is an explicit act, and silence proves nothing about credentials

## The problem

Seven known faults had one cause: something was concluded from not hearing anything.

| Silence | Was taken for | What went wrong |
|---|---|---|
| Empty disks and an empty etcd | The first day | A wiped cluster came up healthy, and gave out its event IDs again |
| No broker in reach knows of a revocation | There was none | A restored broker obeyed a revoked operator |
| Nothing listens at a retired broker's address | It is stopped | `weir tenant revoke` exited 0 while it accepted the credential behind a firewall. The opposite guess made the command fail for ever for an address that led to the broker itself |
| etcd listens only on loopback | Only the user reaches it | Any web page could read and write it |

All but the wholly wiped cluster had a test that was expected to fail. Their entries in `bugs/` argued that no rule at the broker could tell the
cases apart. That was right, and the wrong guess was that the broker had to. The operator knows which case it is.

## Founding

| Option | Why not |
|---|---|
| `weir init` asks a broker | A broker with no cluster has only the first operator credential to go by, which may have been revoked |
| It leaves an order in etcd, and the witnesses found the cluster as before | An order outlives a command that timed out or was interrupted, and then acts at any later time. In a secure cluster the command could not learn who is missing |
| It writes the membership as well as the root | Brokers would need no founders' file, but documented files have one, and two writes can be interrupted between them |
| **It writes the root itself** | Chosen |

Brokers write the membership as before. Each then writes `empty-disks/NAME`, on condition that etcd still has that membership, and waits.
The command reads those keys and writes the root by compare-and-swap, on condition that etcd still has all that it read. So brokers
have no code that founds, nothing is left to act later, and the command can name the absent. The same `try_to_found` runs in the simulator.

The first witnesses are chosen among the brokers that `--without` does not name. At first the command took the usual ones, and refused if too few were present, which
kept a story with most of one site absent from founding at all.

The wait used to take milliseconds and may now take days, so etcd may be emptied during it. A waiting broker therefore checks the membership after
each interruption, and starts again if it has gone.

`weir up` cannot go by whether its folder had a plan, or a first run that failed would never found the cluster. It writes the file `unfounded`
before the first plan, and removes it once the root exists.

## Orders for brokers that admit nobody

A broker that has never used etcd now refuses every credential, and the refusal says what it waits for. `weir rebuild-etcd --plan` reaches etcd with a
broker's key and writes `rebuild-order`, which names the cluster and the generation that it replaces. Brokers watch that key.

Having the command write the incomplete root, as `weir init` writes the first, would have spared the watch. But a rebuild can end only if some broker has
a membership on its disk, and only a broker knows that.

## Retired and replaced machines

They count as unconfirmed until they confirm, or until `weir drain BROKER --stopped` has recorded them in the membership. A retired broker that runs again
clears that record before it admits anybody, so the record cannot go stale. The cost is one more command after each replacement or retirement in a secure cluster.
A machine that was replaced at its own address leaves no trace in the membership, and so is not counted.

## etcd's certificates

Every new plan has an authority, and etcd demands a certificate on both its ports, as in a secure cluster. Clients of a cluster without security notice nothing.

A cluster that was planned without certificates stays as it is, with a warning, because its members' data lists their peers as `http://`. Two automatic
migrations were thought through and not built. Updating the members' URLs one at a time passes through states with no majority on either scheme, where a crash
would strand etcd. TLS on the client port alone leaves the peer port open, and would cut off a running cluster's brokers when it is next planned to add one.
The operator instead sets `etcd_tls = true` and empties etcd, and the brokers rebuild it, which is a path that is tested anyway.

## Tests

| Fault | Test |
|---|---|
| Wiped founders found a new cluster | `Identity.FoundersThatAreAllWipedWaitForBrokersThatJoinedLater` |
| A wholly wiped cluster comes up healthy | `Identity.AClusterThatIsWhollyWipedWaitsForTheOperator`, `test_up_does_not_found_a_cluster_again_whose_data_is_all_gone` |
| An old disk admits a revoked operator | `StartedWithoutEtcd.TheOperatorsRevocationHoldsThoughOnlyStoppedBrokersKnowOfIt` |
| `revoke` exits 0 past a firewall | `test_a_retired_broker_behind_a_firewall_leaves_a_revocation_unconfirmed` |
| It exits 1 for ever for a translated address, or a listener on `::` | The matching of addresses is gone. `test_a_broker_that_moves_within_its_machine_confirms_a_revocation_once_that_is_recorded` |
| A web page uses etcd | `test_a_foreign_page_can_neither_read_nor_write_etcd`, `test_a_foreign_page_cannot_open_a_websocket_to_etcd` |
