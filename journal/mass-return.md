# Thousands of clients that connect at once

**Status: stands.** It follows [reconnection-storms.md](reconnection-storms.md).

**Decision.** A client takes a slow Welcome as a sign that the brokers are short of time. It then dials no spare broker for a while, asks less often, and bears a longer silence.

## The problem

After a cold start of nine brokers on five cores, the last of 30,000 connections had its events 51 s late. Replays were suspected, since there had been over a thousand.

A count of TCP connections showed otherwise. 4,000 clients that connected for the first time dialled 2,600 times a second for half a minute, which is about 20 handshakes each, and held 21,000 connections at once.
The handshake threads took half of the brokers' time, and 6bd1ffa6 did the same. A log of why each dial was made showed four loops:

| An answer is late, so | And then |
|---|---|
| A Welcome that takes 100 ms makes the client dial another broker, and so on up to four | Every handshake waits behind four times as many |
| An Open that takes 2 s, as behind etcd, makes it ask another | The spare connections need heartbeats, which cost more than the feed |
| A Redirect to a broker that has yet to answer makes it ask again after 20 to 250 ms, at a different broker each second | It may abandon the very attempt that was right |
| The handshake threads leave the event loop a fourteenth of a core, and its turns take 700 ms | Clients take the broker for dead, and begin again |

## The rules

| Evidence | Effect |
|---|---|
| The last Welcome took over 100 ms, less three round trips | No spare dial for 16 times as long, up to 8 s. The client asks brokers that it is connected to, no more often than they answer |
| Two hosts have accepted a connection and sent no Welcome. One is enough after an outage, or if the thread's own clients queue to dial | No spare dial for 6 s |
| A Welcome, or a silence, took two thirds of the limit | For 10 s the limit is three times that delay, and at most eight times the usual. This does not apply to a publisher, whose standby could take its name |
| None of three or more brokers can be reached | Each try begins with the broker that had the name |

A Redirect is always followed at once, and a client that has no attempt left always dials. One prompt Welcome ends the pause. So a single failure is found as quickly as before.

## Figures

Each is one run of `bench/load/overload cold-start`. The first three are of 6,000 connections, with the brokers on two cores of a busy machine.

| | Connected in, s | Longest delivery after the cold start, s |
|---|--:|--:|
| 6bd1ffa6 | 37 | Over 24, when the run was stopped |
| Spare dials pause after two slow Welcomes | 24 | Not reached |
| After one, and with the longer silences | 11 | 19.6 |
| The same with 30,000 connections on five cores of a quiet machine, without the last rule | 10.8 | 18.5 |

The last run made about three handshakes for each client, and 181 replays. Its clients were in seven processes. The 51 s were measured with two, which may have run out of
descriptors: 12,000 clients in one process did, since a searching client has several connections. So some of the gain may be the benchmark's.

## Options not taken

| | Why not |
|---|---|
| A lower priority for the handshake thread | Peers' handshakes share it, and on a crowded machine they would starve |
| A broker that is late announces a longer silence in its Welcome | It would serve clients of 0.3.0 too. But it takes a pass over the sockets, which is just what is late, and it must spare publishers |
| Count a dial in the thread's queue until its Welcome | It helps only processes with thousands of clients, and with turns of 300 ms it would allow a hundred a second |
| Hold replays back while sessions keep arriving | There were about 20 replays at each edge, and matching was a small part of the profile |

## Wrong guesses

- **That one slow Welcome shows nothing, since that broker may be the only slow one.** Waiting for a second cost each client the very handshake that was to be saved.
- **That fewer dials would be enough.** With only that, 6,000 clients still gave a broker up for silence 7,000 times in five seconds.
- **That a connected broker could be given 500 ms before another is dialled.** In a storm the Welcomes take longer anyway, and it slowed the search past a frozen broker.

## What is left

- Clients of 0.3.0 still storm.
- A broker refuses clients in its first second, until it has read the tenants, and each refusal has cost a handshake.
- A backup may win a group at a cold start and hand it back five seconds later, so its sessions return twice.
- Redirects make brokers read placements again and again. That took about a fifth of two cores.
