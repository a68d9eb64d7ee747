# Relays without agreement

**Status: partly replaced.** Streams now [move by their cost](relays-follow-the-load.md). Relays hold only soft state, so they fail over without etcd. That stands, but
[catching-up.md](catching-up.md) replaced the replays from primaries, and [failover.md](failover.md) the single stand-in for
a failed relay.

The starting design keeps the relays' places in etcd. They turned out to need no agreement at all. A relay holds only
summaries that its children can send again, and a batch says which range it vouches for, so two relays for one lane cost
bandwidth and nothing else. Each child walks a list that all brokers compute alike and attaches to the first that is up; a
broker becomes a relay by being attached to. Relays therefore fail over with etcd down, and a broker that can reach none
becomes its own.

A relay vouches to a new child only from that child's first marker. The child sees a gap and reads it from the stream's
log. The same repair handles a child too slow for its relay, which just skips it, so a relay queues a bounded amount.

Gap repair was first planned as "every session at this edge falls behind". That needs no new code, but stalls all streams
for one relay's loss and does nothing for a relay below a relay. Repair per stream (`Tap`) is about 50 lines.

A replay starts unfiltered, and sends a summary only after 16 batches. After a failover the gap is a few thousand events
(a few hundred kilobytes), while an edge's summary is tens of thousands of entries that the primary would have to index
for each of 27 children. Now that is so only without relays: they [give the replays themselves](catching-up.md).

## When a relay dies

The first version simply attached the children to the next broker on the list. At full size that broker has to index 27
summaries of about 23,000 entries each before it can answer a fence: 620,000 entries at about 2.5 µs, or 1.5 s by
arithmetic, against a target of 500 ms. It showed first as a 50 to 120 ms spike at a tenth of the load, when edges moved
back to their rightful relays after start-up.

| Option | Why not |
|---|---|
| Forward everything until each summary is in | About 380 MB/s out of one machine, just when it is busiest |
| Send one coarse box for each key first | Still 250,000 entries |
| Keep a warm standby | Doubles relays' memory and summary traffic all the time |
| **Borrow the next lane's relay, which has the same summaries** | Chosen. That relay carried two lanes for about ten seconds. Now [two share the lane](failover.md) |

The successor is then sent the summary at 200 KB/s a child, and both relays carry the lane for a moment at the change.
Killing a relay of 80 brokers with 2M filters and a tenth of the event rate then gave a worst second of 125 ms, on a machine
with a load average of 98.

Two parents at once brought a bug that **lost an acknowledged event** (simulator seeds 533 and 5722). Taps already
dropped overlaps, so overlap looked free. But a fence could pass through one relay, and the other then move the cursor past
an event that it had filtered by the summary from before that fence. A batch from a parent that has not yet passed the
tap's latest fence now counts as a gap (`TapTest.DoesNotTrust...`). The 400 seeds run before the change was made had all
passed.

## Trimming

Streams need the lowest cursor of all session groups. Through etcd that is a write per broker every few seconds, and stops
when etcd does. A poll by the primaries needs a link to every broker. A *saved* floor never moves back, so it is safe to
pass along however stale, and rides up the flows that already exist. The one danger is a primary that has not heard of a
new broker's groups: fences carry the size of the roster, and a new primary reads the roster before it trims.
