# A backup takes batches from its own copy

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

**Decision.** A stream's backup that would get every event from the primary's broker is sent only each batch's range and count. It takes the events from its own log
(`src/core/flow/batch_reference.h`).

## The problem

On `telemetry` with six brokers the loops were 81% busy, and about half of that was reading, writing and encrypting for other brokers. An event crossed six links. Two of those crossings were the same link
in the same direction: once in the entry, and a moment later in a batch for the backup's edge. [That link was the busiest](even-lanes.md#small-sites).

## Options

| Option | Verdict |
|---|---|
| The backup feeds its edge by itself | Not built. It would need the saved mark at once, and fences would have a second path |
| The child asks for references while it has a copy | Not built. It needs a new message, and the references in flight could outrun its cache |
| A mask of attributes in place of each shape | Not built. By the generator's code, shapes are about 40 of `telemetry`'s 297 bytes, and payloads 176 |
| **The primary's broker decides for each batch** | Built. Entries and batches share a link, so the sender knows what the backup will have in memory |

An offset never names two entries, so an unbroken chain from a batch's start to its end has the same events in any copy. A backup that lacks the chain leaves a gap, and replays it like any other.
Replays always carry their events.

## What it gains

On six real brokers every event was taken from a copy once: 149,660 of 149,660. That is a sixth of the events' bytes between brokers, and a quarter of those on the busiest link.

**No gain in delay was shown, and it was not timed by itself.** One run of `telemetry` on the quiet machine, with much other work merged and 0.8 cores withheld, had a p99 of 100 ms. Earlier ones had 82 and 95.
The guess that this link was the limit may be wrong: in a burst the workers fill the machine, and matching is 3.1 of the brokers' 12.5 cores.
