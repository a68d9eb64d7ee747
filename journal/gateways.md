# STOMP and Python

**Status: partly replaced.** The STOMP gateway and the Python client are both built on the C++ client library. That stands,
but [stomp.md](stomp.md#headers) replaced the treatment of headers that look like numbers.

Both are ways in for programs that do not link the C++ library. Neither may slow the broker's turn, and neither may be a
second implementation of failover, which is the part of a client that is hard to get right. So both are built on that
library. The alternatives below were weighed by argument and not built; the only numbers are at the end.

## Where STOMP lives

| Option | Why not, or why |
|---|---|
| A second protocol at the broker's door | Text parsing and formatting would land in the turn. And a session lives at one broker, which sends native clients there; STOMP has no redirect, so brokers would have to proxy anyway |
| A process of its own | One more thing to deploy, secure and watch |
| **A thread in the broker, as a native client** | One more hop, over a local socket. Credentials, entitlements and quotas apply with no new code, and another broker's death is hidden from the caller |

A checkpoint and a pause belong to a whole native client. With one for each STOMP connection, a message without an ACK
would stall every other subscription's changes, and a slow reader would stall its own receipts. So the publisher, the
plain subscriptions and each durable subscription have a client each. That costs sockets.

The cluster remembers a publisher's name for ever, and STOMP programs often connect, send and go. Callers without a
`client-id` therefore borrow a name from the gateway, and return it if their publisher closed cleanly.

WebSocket framing is ours, about 130 lines, with Beast for HTTP, the key and UTF-8. Beast's own stream wants to drive the
socket, which would have kept the conversation from being fuzzed as plain bytes.

## Headers that read as numbers

This choice gave wrong answers, and has been [replaced](stomp.md#headers).

Three things are wanted at once: `price > 100` takes `price:101.50`; the subscriber gets `101.50` and not `101.5`; and
`account = '007'` and `order = '42'` work as they do where headers are strings.

| Option | Fails on |
|---|---|
| A number whenever it parses | `007` comes back as `7`, and no longer equals `'007'` |
| A number only if it prints back the same | `101.50`, the commonest way to write a price, is a string |
| Keep strings, and convert when matching | A rule for one protocol in the index, the summaries and every native filter |
| Every such header twice, as number and as text | Doubles the attributes, for native subscribers too |
| **JSON's grammar; odd spellings in one extra attribute; quoted numbers widened in the selector** | `LIKE '4%'` does not take `42` |

Widening `x = '42'` to `x = '42' OR x IN (42)` is wrong under a NOT: for 43 it is unknown OR false, which NOT leaves
unknown. There the join must be AND, so the rewrite tracks how many NOTs it is under. A spelling is shown only if it reads
as the value beside it, or a native publisher could show STOMP clients a price that no filter or entitlement had seen.

## When is an event handled?

Brokers make a change wait until the client has confirmed all before it. Any layer that queues events can deadlock on
that, and both of these had to be shaped around it.

- A SEND waits for earlier SUBSCRIBEs, because programs written for one broker count on it. But not for one that is
  waiting for ACKs, which may be behind the SEND in the socket.
- In Python a `modify` that blocked inside `for event in session` would wait for events queued behind the one in hand.
  So changes only queue, and `flush` must be given a handler. Having it return the events would confirm them unhandled.
- Python's library thread fills a queue and rings an eventfd. Polling a `Loop` from Python would need no thread, but then
  nothing is sent, and no failover happens, while the program computes.

The tests of confirming were seen to fail with it broken: the STOMP one with ACKs ignored, and the Python one with
checkpoints confirmed on arrival.

## Measured

`bench/gateways`: one publisher to one subscriber across two brokers, four attributes and 100 bytes. The 32 cores were
shared, with a load average of 49 in the first three runs and 83 in the second three (`bench/results/gateways.txt`).

| | Events a second, six runs | Median time for one event alone |
|---|---|---|
| STOMP, bare sockets | 407,000, 465,000, 490,000; 149,000, 417,000, 483,000 | 1.0 ms; 2.0 to 2.3 ms |
| Python, both ends in one interpreter | 79,000, 78,000, 93,000; 68,000, 116,000, 100,000 | 0.3 to 1.1 ms; 2.0 to 2.1 ms |

The gateway's thread spent 1.9 to 2.2 µs on a SEND and 1.2 to 1.3 µs on a MESSAGE in every run. In the first three the
worst STOMP time was always 43 ms. That went once the benchmark's own socket had Nagle's algorithm turned off.

What went wrong: a cluster without security refused every client that sent a passcode, as most do by habit, because the
library will not send a credential without TLS. The gateway now drops it there.

The fuzzer found, in half a minute, that a wildcard destination which is not UTF-8 made a filter that brokers refuse, with
a caret into text that the client never wrote. It is now refused at the gateway, and the input is a seed. After that,
780,000 inputs under ASan and UBSan found nothing. Its cluster accepts the credential and then stays silent, so
deliveries and answers are covered by the tests against real brokers and not by the fuzzer.
