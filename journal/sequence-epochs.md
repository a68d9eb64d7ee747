# The close and the open

**Status: stands.** It covers epochs of sequence numbers, keys that expire and the list of publishers. [Deleting names](deleting-publishers.md) has an entry of its own.

## Epochs

An exchange's numbers begin again each day, so all of a new day's events were called duplicates, with exit status 0.

| Option | Verdict |
|---|---|
| Let a publisher lower the number | Not built. A late process of the old day could then publish its events again |
| Make the sequence a pair everywhere | Not built. Clients of 0.3.0 compare single numbers when they stand by |
| **The stream stores the pair, and tells each process only what that means in the process's own epoch** | Chosen. To a higher epoch the name has no number, and to a lower it has the largest. Nothing else in the stream or the client changed |

The epoch rises with the first event or `resume_after`, and not when the name is opened. So a standby that is started early for the next day ends nothing.

## Seeing feeds

Metrics may not name a publisher, so they give the longest silence and the number of feeds without a standby, and `weir publisher list` gives the names. A feed that has closed is not silent, so a clean close is now logged.
The time of a name's last event is in the note of each frame, which costs ten bytes there. Duplicates do not count, so a feed that has fallen into the trap above is seen as silent.

*Wrong guess:* that each stream could search its log for the oldest event in the background. The piece that it read then counted as cached, and a later read of it blocked the broker while its disk hung, in three runs of four of
`slow_disk_test.py`. The figure now comes from the search that `keep` makes anyway.

## Keys that expire

An expiry must reach subscribers as a leave, and a leave has an ID, by which clients drop repeats. The edge already handles a replaced value that comes alone, so the stream need only log that. The trouble is the ID, since a publisher's IDs are
fixed in advance, as its base plus the number of the request.

| Option | Verdict |
|---|---|
| The ID of the value that expires | Clients drop a leave whose number is below the highest that they have had |
| Another publisher's name | Applications keep their values by publisher and key |
| A series of IDs of its own, above all others | This was the first plan. It needs no change to clients, but is unsound with conflation. A client drops a value of a lower series unless its time is later, so a value with the same time would be lost. And an expiry that was conflated away could be replayed after the value that replaced it |
| **Raise the publisher's base, and send the base with each run of answers** | Chosen. `expiry.pml` checks it. The stream keeps the earlier bases until the publisher has heard those answers |

The time to live is that of the name's latest process. So a client of 0.3.0, which could not follow a new base, turns expiry off by opening the name. A hole in a damaged log could hide a rise of the base, so such a name does not survive one, and its process is told `data_lost`.

An index of the values by time would cost memory for every key and time for every event. Instead the primary walks a name's values when the oldest that it saw can have expired, and then rests 10 µs for each.

## Brokers that know neither

A broker of 0.3.0 skips fields that it does not know. At first the client refused any Opened that did not repeat the epoch and the time to live. That was too late: the broker had fenced the name's holder, and had taken
`resume_after` for a number of the old epoch, so the running feed's events became duplicates. Now Welcome says whether the broker knows them, and such an Open waits for it. That costs those publishers a round trip for each new connection.
