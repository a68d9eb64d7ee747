# A failover waited beside an etcd leader that could not receive

**Status: open, and not traced.**

**Found by** `tests/promises/run --seed 455483`, once, with five such runs on a full machine.

**How it showed.** All packets to etcd's leader were dropped, and a broker was killed a second later. Its logs had no primary for 27 s, until that member was killed and the network mended. Nothing was lost.

**What is known.** Orders succeeded between the cut and the kill. The survivor of the dead broker's site had moved to another member within two seconds. After 22 s a second member timed out on its reads, and two brokers left it.
The leader had logged late heartbeats just before the cut, so the machine was short of processor time.

**What was tried.** The same two faults were made nine times, cutting off each member in turn. Work went on after 1.2 to 10.2 s, and after 1.4 to 10.6 s with ffc0e5d4.

**Test.** None that fails. **Cost.** None, since nothing is fixed.
