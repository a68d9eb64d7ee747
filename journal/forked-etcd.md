# When etcd forks

**Status: stands.** A poll of the witnesses ends only when one answer of etcd shows the poller's write together with every write that other polls have left there.

**Problem.** A member with a forked log [can still vote](bugs/forked-etcd-member-forks-the-others.md), so etcd can have two histories that use the same revisions. They may
lead in turn, and a member on the branch that does not lead still answers reads. The [guard](etcd-going-back.md) assumed that etcd returns only to its own past. So it kept
just the write with the highest revision as evidence, and brokers told each other how far writes were confirmed by a bare revision.

*Wrong guess:* that a fork reaches the brokers as a lost write, and so costs only time. One broker binds a new name on the first branch, and its poll is held up. The second branch
leads, and another broker binds the same name to another log, and confirms that. If the first branch is the longer, its evidence then displaces the other's at every broker. When it
leads again, nobody misses a write. The name has two live sessions, and the earlier process has its changes acknowledged. `ALongerBranchDoesNotHide...` showed that in each of four clusters.
The stories with branches of about equal length pass without the fix too.

*Wrong guess:* that random seeds would show it. `weir_sim --forks` alternates two branches under splits, bursts of faults and new names, and the old code passed seeds 1 to 3,000.
A write must be unconfirmed at the moment of the switch, and the same key written on the other branch. Only the scripted stories arrange that.

| Option | Verdict |
|---|---|
| Treat equal revisions with different writers as a fork | Not built. It misses every fork whose branches differ in length |
| Name a branch by its Raft term | Not built. Restored members reach the old terms again |
| A witness reads etcd itself before it replies | Not built. Every failover waits for one more read, and a witness that is cut off from etcd is useless |
| Keep and pass on the latest write of every writer | Not built. The list grows with the cluster, and brokers would keep handing old entries back to each other |
| Polls carry their writes, and witnesses keep those that are not yet confirmed | **Kept.** No further message or round trip |

**Why it is safe.** Of two polls that share a witness, the later hears of the earlier one's write, and ends only if its own branch has that. A witness forgets a write in two cases.
Either one answer of etcd has shown it along with a later one, which it keeps. Or a write of at least that revision is confirmed, and then the forgotten one is in its past or can never be
confirmed. So all confirmed writes are on one branch. Every request requires the newest of them, by its writer as well as its revision.

Two confirmations need not share a witness, since half will do. But a broker that meets another branch has seen an election or another member, and so checks etcd with more than half.
That check leaves its write with the witnesses too, and meets every confirmation. `tests/model/forks.pml` has the case of three witnesses.

That is not enough if both branches take writes at the same time, since they look alike until the first. So where the witnesses can be split in halves, a check begins with a write of its own.
Allowing only the half with the first witness to confirm was tried before that, and [undone](bugs/etcd-faults-that-witnesses-miss.md).

A write must also belong to one branch only. A late transaction used to be sent again as it was, and each branch could carry out one copy. A later copy now writes under a new ID.

**Cost.** A request has up to three comparisons in place of one, though usually they are the same write. A poll adds one small record to each witness's journal. A transaction that is
sent again leaves two empty keys in etcd.

**What is still assumed.**

- A member that is merely behind does not answer reads, which Raft ensures unless its log has forked in entries that are no writes of Weir's. Such a read is noticed only when a peer tells of a newer write.

The forks here are simulated. No test makes real etcd members alternate.

| Item | Test |
|---|---|
| A forked member votes | `Clusters/ForkedEtcd.*`, `Clusters/ForkedEtcdWithFiveWitnesses.*`, `Simulation.KeepsEveryPromiseWhileEtcdIsForked`, `forks.pml` |
| One transaction on both branches | `EtcdStoreTest.TheCopiesOfATransactionExcludeEachOtherAndAreDifferentWrites` |
