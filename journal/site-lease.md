# The lease of a stream

**Status: stands.** A stream's primary acknowledges only within 40 s of hearing from half of every other site, or of writing its placement.

**Problem.** Two holders need nobody else to acknowledge. If they are cut off and an operator gives them up, [all that they acknowledge afterwards is lost](bugs/given-up-site-goes-on-in-a-partial-cut.md).
A lease stops that only if the recovery must ask somebody who knows of each renewal.

| Who renews it | Verdict |
|---|---|
| Any broker of another site, or any read of etcd | The first design. The recovery knew of neither |
| etcd alone | Not built. Its outage would stop every publisher |
| Every broker of the other sites | Not built. One dead broker would stop every publisher during an outage of etcd |
| Anybody who has not seen a notice that the recovery writes first | Not built. The notice of an abandoned order would have to be withdrawn |
| Most of each other site | Tried. [One dead broker of two stopped every site](bugs/one-dead-broker-during-an-etcd-outage-stops-other-sites.md) while etcd was down |
| **Half of the first seven brokers of each other site, or all of those but one, or else a write of the placement** | Chosen |

A recovery needs so many of those brokers to say that they have not heard from the primary for 45 s that the rest are too few. The placement must be as old. So the lease has run out, and then only a write can revive it, or the word of enough of those brokers that no recovery has asked them since.
That write and the recovery's record are swaps of one revision, and only one succeeds.

*Wrong guess:* that a refused connection shows a stopped broker. Firewalls refuse connections too. Now that every such recovery waits, the lease is 40 s where it was 60.
The wait counts from the silence and not from the order, so an operator who comes later does not wait, unless etcd has just been rebuilt or the brokers restarted.

*Wrong guess:* that only a whole site is cut off. [A rack can be too](bugs/recover-in-the-holders-site-does-not-wait-for-their-lease.md). So every recovery waits, and in a cluster of one site the holders' neighbours grant the lease.

**Cost.** Every 10 s a primary calls up to four brokers of each other site. While a site is down, each stream writes to etcd every 13 s, and stops if etcd is away too.

**What remains.**

- *A clock that stands still.* Holders that hear nothing cannot tell a second from an hour without one, and the recovery cannot tell them from dead ones. So either each acknowledgement waits for another site,
  which is `copies=two-sites`, or no site can be given up, or a clock is trusted. Time for which [the machine was suspended](bugs/suspended-holders-outlast-their-lease.md) does count. The fault model now states this, and `GivenUpSite.OutlastsItsLease...` shows it.
- *Half of every other site is cut off with the holders, and is recorded as stopped while it runs.* Whatever set of brokers may renew the lease during an outage of etcd can be given up as a whole, so in the end an operator's word is trusted.
  [Retiring or replacing them](bugs/replaced-grantors-go-on-granting-a-lease.md) is not that word.
- *The holders know of no third broker.* They go on without etcd, so [only an operator can say that they have stopped](bugs/holders-without-grantors-are-given-up-while-they-run.md), which makes this the case above.
- *The only grantor and etcd are both down,* as in a cluster of three brokers. Publishers then wait, where 0.2.0 went on. The holders hear just the same if they are cut off, and are about to be given up.
  Going on would bring back that loss for every such cluster, so they wait. `GivenUpSite.OfThreeBrokers...` is expected to fail.
