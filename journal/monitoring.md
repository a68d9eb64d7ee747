# Monitoring

**Status: stands.** Each broker reports only latencies that it can time on its own clock, `weir explain` reads summaries in
slices, and the console is an ordinary client.

## Latency without comparing clocks

The figure that matters is from publisher to subscriber, and no broker can measure it: clocks differ by more than it.
Stamping events would cost bytes on every one and still need offsets. Probe events would be delivered to any subscriber with
a broad filter. Neither was built. Instead each broker times four things that start and end on its own clock
(docs/monitoring.md). The fence turned out to be a free probe: it already goes from every edge to every stream and back
behind the events. Times are the turn's, so no clock is read; the cost is one histogram update for each log entry, change,
fence and flush, and nothing for each event or delivery. That cost has not been measured by itself.

## Explaining without tracing

A parent's index keeps no terms, only rows tagged with a child's slot, and keeping them for explanations would add to a
relay's memory. So the verdict comes from the parent's index and the words from the child's summary.

The first version read the summary in one turn, on the guess that this took a millisecond or two. With edges as full as at
Tidewater load it took about 15 ms over two summaries of 20,000 entries each, during which events waited: far too much
beside a budget of 25 ms. Now the asker gets 1,024 ids for each question and keeps the nearest entry itself, so the broker
holds no state between questions. By the same figures a slice is about 0.4 ms. The whole explanation is slower, 80 ms
against 32, which nobody typing it will mind. (`bench/monitoring`, `bench/results/monitoring.txt`; the machine was busy. To get the
first version back, raise `kEntriesReadAtOnce`.)

## The console is a client

The page could have asked every broker itself, and subscribed over STOMP. But a browser would then need to reach and trust
every broker's ports, cross-origin requests would have to be allowed, and a broad filter would drown it in events. So the
broker that serves the page asks the others through the client library, on a thread of its own, with the visitor's
credential. That leaves one place where rights are checked, and lets `weir top` share all of the arithmetic (`admin/status/pulse.h`).
The price is that the page depends on one broker: when that dies it says so, and links to others.

Latency plots began with linear axes. In the first screenshot one stall of 600 ms had flattened them, so they are
logarithmic. Dozens of brokers report one failure, so items of one kind and moment share a line.
