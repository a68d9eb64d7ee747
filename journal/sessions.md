# When a change takes effect, and what a session must remember

**Status: partly replaced.** A filter change is logged as one record with the offsets at which it takes effect, and meanwhile
only events on which the old and new filters agree are delivered. That stands, but [catching-up.md](catching-up.md) replaced
the way of catching up, and [delivery-and-the-disk.md](delivery-and-the-disk.md) narrowed the known limit.

## The problem

An acknowledgement is an exact point in a subscriber's stream, and that must stay true when the edge, or the subscriber,
is killed next to it. The starting design logs a change at once, swaps later, logs the swap's position, keeps a history of
versions, replays below a swap only what both versions accept, and has clients carry cursors. Working through it showed a
hole: the swap's position must be saved before the acknowledgement is seen, or a new process can be replayed an event
that the old one skipped, after a later one that it printed.

## Options

| Option | Why not |
|---|---|
| Hold the session's output from the swap until its record is saved | Every change delays deliveries by a flush. By estimate 1.5% of Tidewater's deliveries, which is the p99 |
| Deliver only what both versions accept meanwhile | The order is still broken by an event that matches some other, unchanged subscription |
| Guess the position after a double failure | Too low reorders, too high loses |
| **Let through only events on which the two versions agree; hold from the first that tells them apart** | Chosen |

With the last, what the client has seen is consistent with both outcomes, so the change can be logged *after* the fence and
the client's confirmation, in one record with its cut. A change is then either wholly in force from a known cut or unknown
to the log. There is no history of versions, no rule for replay, and the client needs no cursors.

Measured at a tenth of Tidewater load on 9 brokers: 5,005 of 1,607,711 deliveries (0.3%) were held, on a machine so
busy that windows stayed open for about 100 ms.

## What it costs

- The fence, the client's round trip and the flush happen one after another instead of side by side. The round trip is
  skipped when nothing has been delivered on the connection since its last checkpoint.
- Both versions are in the index during the window, so a modify is an insertion beside the old row and a removal, not
  a store in place.

A first version held only on events that the *new* filter alone accepts. That is wrong: if the change is then lost in a
crash, an event that only the old filter accepted has been skipped, and later ones have been delivered.

## Catching up without chasing

A replay that chases the live position needs a rule for when it is close enough. Instead a cohort fixes a cut, is replayed
up to it, and has live events held meanwhile, in the buffer that windows already use. If that overflows, the session goes
round again from the cut. Slow readers, returning clients and failovers all took this one path. It did not hold up
under load, and [gave way to a recording](catching-up.md).

## Known limit

If power fails on both copies of a stream, events that were delivered but not yet acknowledged are published again at new
positions. A running client drops them by ID. A subscriber that is restarted in the same moment, just after a change,
may be given one of them that the old filter had skipped, after later ones that its earlier process printed.
