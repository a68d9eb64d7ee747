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

**Not built.** Sessions that exist never move to a broker that joins ([they do now](#a-broker-that-joins)), and neither do publishers whose rates turn out uneven.

## The margin

`session_imbalance` began at 128. A client that opened 900 sessions at one broker of an idle cluster then had the 129th sent elsewhere, though so few are no load: an edge of Tidewater
has over 3,000. It is now 1,024, just above a tenant's default quota of sessions.

## The balancer unbalanced an even load

Tidewater's clients dial a site's three brokers in turn, so each should have 3,333 sessions. Yet the busiest, when it was killed, handed over 3,400 to 5,100. The counters showed why:
up to 1,700 sessions were sent elsewhere by one broker, and the nine ended with 2,574 to 4,187. Each compared all the sessions that had reached it with reports of the others
that were up to three heartbeats old. A session is now held for four, and those that came after it are left out of the comparison. In the same load none is sent elsewhere, and the nine
have 3,240 to 3,435.

## A broker that joins

| Option | Verdict |
|---|---|
| Move single sessions between groups | Not built. A name would change its log, which needs a protocol between two logs and etcd |
| Derive every group's home from the membership, by hashing | Not built. Groups would move at each join even in an idle cluster, and at its founding |
| **Record a group's new home in the membership** | Built. The group then moves as it does to a broker that has come back, so nothing new needs proving |

A broker gives a group only to one that joined after it became busy. So groups never go to and fro, and a cluster that nobody changes is never disturbed. A group is a quarter of a
broker's sessions, or half in a large site, which limits how even the result is.
