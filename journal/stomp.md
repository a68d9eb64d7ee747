# STOMP headers and memory

**Status: stands.** A STOMP header is a string, and also a number if it reads as one, and the gateway makes frames only as
fast as a client reads them.

An independent check found two faults in the gateway: selectors silently missed headers that look like numbers, and one firm
could fill a broker's memory (`stomp-memory`). All figures here are from a shared machine of 32 cores with a load average of 170
to 220, so times are good only for comparing runs that were made side by side.

## Headers

The gateway used to give each header one type, and to widen `x = '42'` in a STOMP selector to take the number too. So `symbol:7203`
was a number, and unknown to `symbol <> 'AAB'` and to `LIKE`. And `v = '1.10'`, widened, took `v:1.1`. The rule now is that a
header is a string to tests on strings, and also a number or boolean if it reads as one. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Rewrite more selectors at the gateway | No test on numbers means `LIKE '72%'`. And native subscribers and entitlements do not pass the gateway |
| A fifth type, text that is converted when it is matched | Every reader of events, and any future index, needs the rule, and parses the text again at each hop |
| The text under a second name, and each test on strings compiled into an OR of both | Doubles the terms of every native filter |
| **Two values under one name** | The text is read once, at the gateway. A test takes the value of its own kind, which is how the index worked already |

The index needed one changed line, to walk over values in place of attributes. Three things elsewhere had assumed one value.
Constraints and the selector's program took the first value with the right name, and now take the first of the right kind.
`overlaps` held that a term on a string and a term on a number exclude each other, which decides what is sent toward an
advertisement. And validation now checks that the second value is what the first reads as, or a publisher could show subscribers
one value and be judged on another. That also replaced `stomp.spellings`.

The first change to `overlaps` made every string overlap every number, and an existing test objected that `'one'` is no number.
It now tries the readings of strings that a term spells out.

With one type for each header, `007` had to stay a string to keep its zeros. Now it loses nothing by also being 7, so whatever a
selector would read as a number is one. What native subscribers are shown has not changed.

**Typed events.** A STOMP subscriber is shown a native `order = 42` as `order:42`, and the widening let `order = '42'` take it. It
could not be kept: it would take a STOMP `order:42.0` as well, which is the fault itself, and it never worked for `LIKE`. So a
selector now means the same whoever holds it, as in JMS.

**JMS fields** are translated at the gateway. Doing it in the parser would have changed what `JMSType` means in native events.

| Native events, best of 3,000 rounds, three runs | Before | After |
|---|---|---|
| Validating, ns | 16.8 to 17.1 | 15.3 to 15.5 |
| The index with 5,000 filters, ns | 25.5 to 26.6 | 26.3 to 27.1 (25.5 to 26.0 in three earlier runs) |
| One selector of three tests run in full, ns | 92.7 to 94.2 | 95.3 to 96.8 (91.6 to 93.5 earlier) |

`header_matching_test.cpp` compares filters, the index, summaries, advertisements and entitlements with an evaluator that works
on the text, and `stomp_headers_test.py` does the same through a cluster.

## JSON bodies

Many producers put their fields only in a JSON body, where no selector could test them. With `json-bodies:true` in CONNECT, the gateway makes attributes of those fields, and
`stomp_json_bodies` makes that the default, for producers that cannot be changed. The setting is off because it changes what existing producers see: a body that looks like JSON and is malformed
is refused. Each body is also parsed, and its fields are stored beside the payload. That cost was not measured.

## Memory

Each delivery became MESSAGE frames as soon as it was read, one for each subscription. One read of 256 KiB could make hundreds of
megabytes, so pausing came too late, and a limit of 64 MiB ended the connection. Nothing added those limits up.

| Option | Why not, or why |
|---|---|
| Only add up, and end the largest connections | An honest client with 500 subscriptions is still ended by one large event |
| Stop the client library in the middle of a frame | A change to the hottest loop of every native client, for one user |
| **Queue deliveries as compactly as they came, and make frames as the client reads** | A stalled subscription holds about one read. Adding up is then needed only for very many of them |

Fixed shares for firms are either too small for one large firm or too large for 400. So a firm's limit is a multiple of what is
still free. The same rule covers open files: an idle STOMP connection does not count toward a firm's quota of connections, so one
firm could have taken them all.

The thread was not shared fairly either, since each connection had a turn whoever owned it. It is now dealt out by firm. The gateway
also compiled every selector just to check it, and now only parses it.

A mistake on the way: at first only a connection's own turns waited for the firm's time. Its native client went on reading meanwhile,
uncharged, and it was the waiting connection that would have paused it. Native clients now take their turns from the same share.

| | Before | After |
|---|---|---|
| 200 connections with 100 subscriptions each, reading as fast as they can, and 100 events of 10 kB: the broker's peak | 4,885 MiB | 321 MiB (437 before the mistake was mended) |
| Another firm's round trip meanwhile, median and worst | 5.2 s; two were made | 7 ms and 0.56 s (6 ms and 1.4 s) |
| `stomp-memory` | Killed at 6,000 MiB, in the independent check | 1,222 MiB (2,301 and 2,118 before that) |
| One publisher to one subscriber, events a second, three runs | 286,000, 375,000, 435,000 | 268,000, 329,000, 420,000 |
| The gateway's time for a SEND, and for a MESSAGE | 0.8 to 0.9 µs; 0.5 to 0.6 µs | 0.8 to 1.1 µs; 0.4 to 0.7 µs |

What `stomp-memory` still takes was measured with no limit on the edge's own buffers. The edge has 450 million matches to write out
for that burst, and in one run answered no question for the 45 s that we watched, so we could not read the gateway's count. A
SEND is a little dearer because each numeric header is now stored twice.

Review found that honest readers of large events were cut. With `stomp_bytes=32MiB`, 40 connections that read three events of 1 MiB as
fast as they could were ended. Every native client read once before any conversation could pause it, and a large frame that had begun
was then finished whatever it came to. Now a native client asks before each read, and a large frame counts from its start for the copies
that will be made of it, so the readers take turns. They can still be cut if their firm's buffers stay full for 5 s on end.
The first version of this made another test fail once. It counted those copies for connections that had been cut, and let closing
connections and clients whose timers were due read without asking. Just after 30 connections had closed, the gateway counted up to 78 MiB
of its 32. It now counts up to 9 MiB (20 runs).

Each native client's table of the last number from each publisher counts as memory that is kept. So it makes the gateway refuse new
connections and subscriptions, but nothing stops the tables of those that are already there from growing.
