# Placing new sessions and publishers by load

**Status: stands.** It is tested in the simulator, and has not been measured under load.

**Problem.** A new session was bound to the broker that its client dialled. Clients usually have the same list, so one broker got a whole site's sessions.

**Decision.** Heartbeats carry each broker's sessions, deliveries and published events. A broker that seems clearly busier than another of its site holds
a new session's Open for two heartbeats, and redirects it if that is still so. A new publisher skips a stream whose primary is clearly busier.

| Option | Verdict |
|---|---|
| Redirect at once | When all brokers get a burst together, each sees its own sessions and the others' old counts. All would send sessions away, and spoil an even spread |
| Compare with the broker's own count of a moment ago | A burst at one broker has all been placed by then |
| Decide once etcd has said that the name is new | Three writes to etcd for each session, in place of one |
| Bind the name to another broker's group | Two writes, and a binding is left behind if the client never comes |
| **Hold, count the held ones as load, and then decide** | An even burst is 300 ms slower and stays where it is |

Processor time is not part of the load, since a new session has no filters yet, and a burst is placed before it uses any. The size of filters is not either.

**Not built.** Sessions that exist never move to a broker that joins, and neither do publishers whose rates turn out uneven.

## The margin

`session_imbalance` began at 128. A client that opened 900 sessions at one broker of an idle cluster then had the 129th sent elsewhere, though so few are no load: an edge of Tidewater
has over 3,000. It is now 1,024, just above a tenant's default quota of sessions.
