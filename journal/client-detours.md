# Clients behind a broken link

**Status: stands.** A client that cannot reach its broker has its connection forwarded by another broker, and `weir status` reports a
STOMP gateway that has no path at all.

## The problem

Traffic between brokers [goes round a broken link](links.md), but a broker's STOMP gateway is a native client of the others, and
clients did not. [The check of half failures](half-failures-check.md) found that its subscribers then got nothing for as long as it
watched, while `weir status` exited 0. The console's filter box had the same fault, and so had any program that could reach every
broker but its own. Cuts by address on loopback had missed it, because the gateway called from 127.0.0.1.

The simulator's round `broken_link` was first taught to break the link between a client and its broker. **23 of the first 368 seeds
then failed**, and the run stopped at its limit of failures. The complaints were `progress` and `recovery`.

## The options

Only the last was built, so the others have reasons and no numbers.

1. **End the STOMP connection after a few seconds**, so that its client tries another broker. STOMP cannot resume, so messages could be
   repeated or lost. A client may have only one address, and native clients gain nothing.
2. **Carry the gateway's connections on the links between brokers.** That needs flow control for each connection, puts one firm's
   backlog in front of replication, and does not help native clients.
3. **Any broker forwards a client's connection.** The client sends `Forward` in place of `Hello`. The broker checks the credential, calls
   the other's client port with that same credential, and copies frames, with the `Forwarder` that brokers use for each other.
   The gateway, the console, the Python client and the commands get it from the one client library.

Moving to a detour, or back, is a reconnection like any other, so nothing new has to be right for order and for exactly once.
The client tries the other path on a connection that carries nothing, and moves only once that has been welcomed.

TLS ends at the broker in the middle. A tunnel of TLS inside TLS would hide the traffic from it, but a client gives its credential to
any broker anyway, and every broker may carry every event. The far broker takes nobody's word: it checks the credential itself.

A detour is tried only when brokers still name the silent one a second later, so an ordinary failover seldom makes one. `weir status`
goes by the same record. It does not go by whether messages flow, because a firm can stop those itself, by not reading or by
exceeding its rate, and must not be able to turn status red.

## What was measured

Six brokers on one machine, which was very busy (a load average of 60 to 160 on 32 cores).

| | Before | After |
|---|---|---|
| 500,000 STOMP messages of 100 bytes through one gateway, no fault, four runs each | 0.90, 1.26, 0.83, 0.77 s | 0.71, 0.89, 0.86, 1.00 s |
| The processor time of the gateway's broker in those runs | 0.60, 0.77, 0.56, 0.51 s | 0.44, 0.64, 0.49, 0.65 s |
| From dropping all packets on the link until the next message arrives | Never | 1.7 s |
| The 500,000 messages over the detour, two runs | | 1.21, 0.97 s |
| 400 subscribers of one gateway, with TLS, until all have the next message | Never | 6.8 s |

A subscriber on a detour also stopped reading for 18 s while 200 MB were published. That is long enough for the broker in the middle
to close its connection. It then got every message once and in order.

## What went wrong on the way

- **400 subscribers with TLS first took 28, 50 and 55 s.** One subscriber had taken two. A client asks another broker whenever an
  answer is late, and each such call is a TLS handshake on the gateway's one thread, which made every answer later. They also all
  asked their own broker to forward, which has the same broken link. Now a client inside a broker keeps to that broker for 64 answers
  and never asks it to forward, and calls through other brokers are spaced by answers as well as by time. A count of answers slows down
  by itself when the thread is full, which a timer does not. That left about two handshakes for each subscriber.
- **The first guess for that was the quota of connections.** It was wrong, since five times the quota was no faster, but the fault that
  it imagined was real. The far broker keeps the broken connections until TCP gives up, and they count against the firm. A firm with two
  connections and a quota of three was still waiting after 90 s. Brokers now close such connections for a firm that uses over half its quota.
- **13 of 1,000 seeds still failed.** In the 11 that were traced, only the client's packets were dropped. The simulator's network goes on delivering the
  broker's heartbeats then, for ever, so the client saw nothing wrong. Real TCP stops sending once its acknowledgements are lost, and
  the test on real sockets passes with that very fault. So the new fault now stops both directions in that case.
- **A gateway that could call no broker at all still left status at 0**, for all of the 40 s that we watched. The record began only
  when a Redirect named a silent broker, and with a firewall between the gateway and its own broker there is no Redirect. A client now
  also complains when no broker has answered it for six seconds. With only its own broker in reach, status had been right: it
  exited 1 after 6 s (calls refused) or 8 s (packets dropped), and at every check for the rest of 100 s.
- **Unloading a firm freed nothing of what was forwarded for it.** It closed connections that had sessions or held over 1 MiB. A
  forwarded one has no sessions at the broker in the middle, and a slow reader's holds less than that, so the next firm would have been
  unloaded in its place. A firm could do the same with many direct connections that each held a little under 1 MiB. Forwarded connections
  are now all closed, and the 1 MiB is for the rest of the firm's connections together.
- **Seed 701809 failed `own_fault`, and the checker was wrong.** A client's calls to its broker were refused, it took 1.1 s to find a
  detour, and the session's time limit was 0.5 s. A broker cannot tell that from a client that has left, and the checker already allowed for
  dropped packets. It now allows for refused calls too, but only while the client has no broker.

## What is left

- A path that loses only large packets [has since been dealt with](bugs/large-packets-lost-to-a-client.md). A client would not notice a proxy on its path that acknowledges its packets and passes none on.
- Status named a gateway's stall only after six seconds. It [has since been made to prove a round trip](success-is-never-inferred.md).
- A firm can have its deliveries forwarded although no link is broken. The time that this takes at the broker in the middle is not
  charged to its share of that broker's time, nor are the TLS handshakes, which are limited only to 200 a second.
- A client picks a forwarder in the order of its servers and of the brokers that it has learned of, and not by distance.
- Moving back to the direct path reopens a session, which then waits if a whole site is down at that moment.
- Of seeds 700001 to 704000, one more failed beside 701809. In 701397 a session on a long path, with a direct connection, fell behind
  again and again, and its change was not answered in time. That looks like [seed 2015770](bugs-found-by-simulation.md), and was not traced further.
