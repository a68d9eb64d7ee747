# Floods from strangers

**Status: stands.** One thread accepts connections and does the TLS handshakes for all ports, and shares its capacity fairly
between source addresses, so that unauthenticated callers cannot stall a broker.

An independent check held a broker's clients for 5 to 10 s by replaying one ClientHello (`handshake-flood`). Handshakes were done
by the event loop, in the same queue as clients' frames. It also closed `/healthz` with 128 idle sockets and the client port with
15,000. Each of the three threads that accepted connections had its own limit, and each turned away the newest. All figures here are
from a shared machine of 32 cores with a load average of 170 to 220.

## Where handshakes are done

Only the last option was built.

| Option | Why not, or why |
|---|---|
| A budget for handshakes in each turn | A small one slows a mass reconnect, and a large one delays events. One handshake cannot be split. It is needed three times over |
| A limit on the rate from each address | Thousands of honest clients may share an address, and the attack used 200 |
| **One thread that accepts for all ports, and passes on connections that have spoken** | The loops lose their code for accepting, and there is one rule for who waits and who goes |

## Who waits and who goes

- Closing the oldest is not enough: in a flood the oldest is the honest caller on a long path. So it is the oldest of the source that
  has the most. Sources nest (port, network, host), since counting by host alone gives an attacker with a /24 254 shares, and counting
  by network alone gives nothing to its neighbour.
- A crowd of honest callers looks just like a flood. If each new handshake evicted the oldest, none might finish. So a young
  handshake gives way only to a source that has fewer, and others wait without any TLS state, in whatever descriptors are free.
- Within a source the newest is served first. A native client that hears nothing soon turns to another broker, so a long line served in order would do
  every handshake for a caller who has gone.
- A mistake: the deadline of 10 s at first ran from `accept`, as it had before. With 4,000 callers at once on this slow machine,
  1,400 to 2,000 were dropped while they waited for us. The old code dropped them too. Time spent waiting for a first turn is no
  longer counted.

## What else a stranger could do

`/readyz` made a whole report on the event loop for each request, and a request's body of up to 1 MiB was copied there. A wrong STOMP
passcode made the gateway do a TLS handshake of its own, to ask the broker. [The security page](../docs/limits.md#limits-at-each-broker)
has what holds now.

Sixteen wrong credentials at once keep out one that is new, until the broker's watch on etcd brings it. We tried sharing one read
among all who name the same firm, with room kept for firms that the broker knows. It was taken out again: under a flood the answer then
told whether a firm exists, and the wait that it saved is only that of the watch. [A rate](tenants.md) limits those reads instead.

## Measured

`handshake-flood` held deliveries for at most 0.06 s and changes for 0.06 s, at 400 handshakes a second. A second run
gave 0.06 s and 0.03 s, at 600.

Then three processes flooded one port after another from 200 addresses, 6 s each, keeping up to 27,000 connections open. Meanwhile new
callers tried the client, STOMP and HTTP ports, and others paused for 2 s after their handshake, as if on a long path. All got in.

| Flood | Longest delivery | A new caller from elsewhere | From a flooding address, to the same port |
|---|---|---|---|
| ClientHellos at the client port | 0.03 s | 0.05 to 0.07 s | 0.08 s |
| At the STOMP port | 0.06 s | 0.08 to 0.10 s | 0.36 s |
| At the HTTP port | 0.02 s | 0.08 to 0.35 s | 4.1 s |
| At the peer port | 0.03 s | 0.13 to 0.33 s | Not tried |
| Idle sockets at the client port | 0.13 s | 0.06 to 0.09 s | 0.09 s |
| `/readyz`, pipelined on 8 connections | 0.16 s | 0.06 to 0.08 s | 0.07 s |

| Honest callers at once, old and new side by side | Before | After |
|---|---|---|
| 1,000 native, nine runs | 4.6 to 6.7 s | 4.1 to 5.7 s |
| 400 STOMP, six runs | 2.7 to 4.4 s | 2.8 to 4.2 s |
| 2,400 native, four runs | Over by 10.5 s, and in one pair of runs some were dropped | All got in, in 11.1 to 15.6 s |

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

One thread accepts the connections to all four of a broker's ports and does their TLS handshakes. It passes a connection on only
when its first message has come. So a flood of handshakes or idle sockets takes at most one processor, and none of the time of the
threads that serve clients, peers and monitors that are already connected.

That thread's time and room are shared evenly: between the ports, then between the callers' networks (a /24, or an IPv6 /48), then
between the hosts of a network. When room is short, it closes the oldest connection of whichever has the most. So an attacker
displaces only its own connections, and a caller from elsewhere is served next, however long its round trip.

| Until its first message, a connection has | Limit |
|---|---|
| Time | 10 s to say something, and 10 s from its first turn to finish |
| Bytes | 48 KiB with the handshake, no message of which may announce more than 16 KiB, and 4 KiB in a client's or peer's first frame |
| A place among those that wait | As many as the broker has open files to spare, up to 32,768. They never use those of established connections |
| A place among the handshakes under way | One for each MiB of `memory_limit`, from 128 to 4,096. Each takes at most 128 KiB, for which no tenant is shed. One that is under 3 s old gives way only to a source that has fewer, so a burst of honest callers waits and is not refused |

On the client and peer ports the first message identifies the caller. STOMP and HTTP may take longer, so each keeps a limited
number of connections that have not authenticated, and makes room by the same rule: up to 2,048 for STOMP, with 48 KiB each, and
128 for HTTP, with a head of 8 KiB and a body of 1 MiB each. A body must state its length, so a chunked one is refused. HTTP also keeps up to 128 connections that have authenticated. `/readyz` is worked out at
most five times a second, however often it is asked.

A credential that the broker knows is accepted at once, whatever else is being offered. Any other is checked with etcd, in case it
is new, and those checks are limited in number and rate. Beyond that the answer is `unavailable`, and a native client tries again.

For each of `tls_failed`, `stomp_client_refused`, `stomp_connection_dropped` and `stomp_sends_given_up`, a broker logs a burst of ten lines and then one a
second. That line says how many were left out. In the [metrics](../docs/monitoring.md), `weir_pending_connections` and
`weir_pending_connections_evicted_total` show a flood.

### TLS and web pages

Weir prefers X25519 for key exchange, whatever the system's OpenSSL prefers, and replaces a TLS 1.3 key after 64 GiB. A client may resume a
TLS session with the same broker process for 10 minutes, and must still show its credential. Brokers never resume with each other. A client
library's thread has 32 handshakes under way at a time, so thousands of clients that lose a broker together come back in turn.

Without security, the HTTP and WebSocket ports serve only requests for an IP address, `localhost` or the broker's host, from pages on loopback or that host. An etcd member without certificates listens beyond loopback only if it is told `insecure`. An HTTP body needs a Content-Length.
