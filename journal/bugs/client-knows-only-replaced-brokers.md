# A client knew only brokers that had been replaced

**How it showed.** Seeds 700736 and 20009606 broke `recovery`. An application had no publisher or session, and so no connection, while both of the
cluster's brokers were replaced at new addresses. When it then opened a session, it dialled the old addresses for ever.

**Cause.** A client learns addresses only from the brokers that it is connected to.

**Fix.** None is possible in Weir. Clients listen on no port, so no broker can call one, and nothing answers at any address that this client has. An idle
connection would not help a client that is paused or cut off. The way out lies outside the cluster: a host name, which the client looks up again when it dials.
The simulator's workload now restarts such an application, but only if it had no connection when the round began and was never sent the address of any broker that is left.

**Test.** `Identity.AClientThatSlept...` is expected to fail. So is `Identity.AClientThatWasCutOff...`, in which the client has a
connection, but it is stalled. `Identity.AClientFollowsBothReplacements...` shows that a connected client keeps up.

**Cost.** None.

**Found by** the simulator.
