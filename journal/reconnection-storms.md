# Thousands of TLS clients connecting at once

## The problem

After one broker's restart, 4,000 clients on one `Loop` took 99 s to return, or had not after four minutes. A pause of 2 s stopped a gateway's 1,920 durable subscriptions for 34 to
108 s. All clients dialled at once, so each handshake waited for the others' cryptography. Their timers blamed the broker, dialled more brokers, and in the end began again.

## What was done

1. **A `DialQueue` for each thread** lets 32 handshakes be under way. One that is unanswered for 20 ms stops counting, so a frozen or distant broker slows the queue to 1,600 a second
   and never blocks it. A client that is following a redirect goes first. A link's timers, and its search's hedging, start when its dial does.
2. **Sessions are resumed.** All clients of a process share the latest ticket from each broker. It lasts 10 minutes and is never renewed, so an expired certificate is trusted for no
   longer than that. Peers never resume.
3. **X25519 comes first.** Weir had left the order of groups to the system, and this one's `openssl.cnf` begins with P-384, for which OpenSSL 3.0 has no fast code: 1,300
   operations a second against 31,700.

Four cores of a busy machine, one or two runs each:

| | 4,000 clients back after a restart | Dials | 1,920 STOMP subscriptions after a pause |
|---|--:|--:|--:|
| The queue and resumption, with P-384 | 25 s and more | 7,200-9,500 | 20 s |
| All three | 2-2.5 s | 4,005-4,086 | Under 1 s |

30,000 clients in 12 processes were all served by 6 brokers in 6.0 s, and 13 s after one broker's restart (one run, on all 32 cores of that machine).

## Wrong guesses, and what was not built

- The queue alone was expected to be enough. It stopped the collapse, but a profile then showed 41% of the client's time in `bn_mul_mont`, which P-256 and X25519 do not use.
- Stopping a waiting client's clock would have needed no change to its timers, but would have held up its healthy connections too.
- **Handshakes stay on one thread in each broker.** One took about 0.15 ms there, and the six threads used 14 of the 36 s that they had. A single thread also bounds what a flood can take.
- **The gateway still has a connection for each durable subscription, and 64 of them for each STOMP connection.** Checkpoints and pauses apply to a whole connection, so with
  sharing, one subscription's missing ACKs would hold up the others. It needs a confirmation and a window for each session, which is a change to the client protocol.
