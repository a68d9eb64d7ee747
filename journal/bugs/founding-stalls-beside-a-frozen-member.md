# A new etcd was sometimes never founded while one member was frozen

**How it showed.** Two members had lost their data and the third was frozen. On a busy machine, the second never joined the founding that
the first had proposed.

**Cause.** The frozen member makes each survey last for its whole timeout, which grows to eight seconds. etcd closes a connection that is
idle for five. So every other survey used a dead connection, and took the proposer for unreachable. A founding needs two good surveys in a
row.

**Fix.** A request that fails before its timeout is sent once more, on a new connection.

**Test.** `EtcdApi.AMemberThatClosedAnIdleConnectionStillAnswers`.

**Cost.** A member that refuses connections is called twice.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
