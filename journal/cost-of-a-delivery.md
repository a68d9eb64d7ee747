# The cost of a delivery

**Status: partly replaced** by [rounds-to-completion.md](rounds-to-completion.md). It replaces the layout in [round-costs.md](round-costs.md).

**Decision.** A match reads one word of its version and 16 bytes of its session. A slice lists one 16-byte item for each delivery, in the order of the events and apart for each shard, and measures each connection's output as it goes.

## The problem

Between the index and the socket, a delivery took 110 ns in Tidewater on three brokers: 34 to read its version and session, 36 to sort it and encode its recipient, and 42 in the shards. In a threefold
burst that is 3.6 cores, and more than the index took. By arithmetic the floor is about 25 ns: one cache miss for the version, and one or two for the lines of output.

## The steps

Figures are ns for an event in `delivery_bench`, without the index, on two or three threads. Compilers shared the machine, and one binary's figure varied from 378 to 608 with them. So each pair is from binaries that ran at the
same time, by counting samples, and only a pair can be compared. An event has 7.2 deliveries in Tidewater, and 3.1 in `payments`.

| Step | Tidewater | `payments` | Kept |
|---|---|---|---|
| No sort by connection. Slices measure the output. A shard prepares each event's head when it meets the event | 463 to 482 | 243 to 305 | In part |
| The same, but the slice prepares the head | 463 to 434 | 243 to 217 | Yes |
| A word for each version, and a dense table of routes | 349 to 296 | 267 to 237 | Yes |
| Those words are read in one short loop, and events are prefetched in groups | 417 to 394 | | Yes |
| Matches of 16 bytes, listed event by event, with a radix sort for hundreds | 389 to 396 | `gauges` 283 to 251 | Yes |
| The words in one array, and not in chunks | 13 less | | No |

With a connection for each session, all of them together took 623 to 496.

Two costs showed only in a cluster's bursts. Each of eight shards read all items to pick its own, which took 0.4 cores on three brokers. It also fed itself, since more shards made encoding look dearer. Slices now
list each shard's items apart, and shards grow with the square root of the work. And on `gauges`, events with thousands of matches fell back to a comparison sort, for 0.5 cores.

Output buffers had been sized as if every delivery had a frame and a shape of its own. They now count an event once for a connection, and a shape where it changes.

## Wrong guesses

- **That the sort was the dear part.** Dropping it gained nothing by itself. Two thirds of a delivery are waiting for memory, or mispredicted branches.
- **That a head could be prepared just before it is copied.** It is written a byte at a time and read 16 at a time, so each event waited for its own stores.
- **That a table of 3 to 5 MB would stay in the cache.** A word still takes 8 to 17 ns, though dozens of loads overlap. Only a larger tag in the index's rows would remove that.

## Not built

| Option | Why not |
|---|---|
| Slices write frames, and shards join them | A delivery is 50 to 150 bytes, so the second copy costs as much as the encoding. In a burst most connections have a session that begins to hold its events in each round, and its frames would have to be taken apart |
| Numbers in a frame for publishers' names | The head is 7 to 10 bytes of an event's 74 to 210 |
| A dictionary of shapes | Shapes are 18% of the bytes on `payments`, 24% on `adverts` and 38% on `listings`, and under 2% on `rides` and `gauges`. `listings` repeats few within a frame. A dictionary for each connection would, by estimate, cost both ends a cache miss that is as dear as the bytes |
