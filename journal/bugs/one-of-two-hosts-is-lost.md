# Two hosts could not survive the loss of one, and nothing said so

**How it showed.** With brokers on two machines and a third that had only an etcd member, the loss of the machine with etcd's
leader stopped the cluster until an operator stepped in.

**Cause.** After any break in its contact with etcd a broker needs more than half of the witnesses, and one of two hosts has only
half.

**Fix.** The stall has no fix that keeps the other promises, so the promise is corrected, and `weir plan` and `weir status` warn
of two hosts. Suppose that host B may use etcd without host A after a break. Then A may do the same without B. Cut the two apart
and cut B from etcd: A takes over every log and acknowledges events. Let etcd go back to before that, cut A from it, and let B
reach it again. B sees just what it would see if A had died: silence from A, a break, and an etcd that has all the writes B knows
of. If B goes on, the events that A acknowledged are lost in silence. So one of the two must wait, and it may be the one that
survives. No data is lost meanwhile. A third machine that has only an etcd member cannot break the tie, because what it knows goes
back with etcd. A broker on that machine can.

**Test.** `SharedHosts.TwoHostsGetAWarningUntilThereIsAThird` and `Inventory.WarnsOfEveryHostThatCannotBeSpared`.

**Cost.** The promise that any one machine may be lost unaided now needs three.

**Found by** the independent review of `6f17164`.
