# A snapshot showed replaced values after a stream was started afresh

**How it showed.** Both holders came back with old disks, and `weir recover --empty` followed. Snapshots said that they were incomplete, but showed values whose replacement or deletion had been acknowledged. Version 0.2.0 showed none.

**Cause.** The recovery had begun to [keep what is left of the state](one-damaged-entry-destroys-every-last-value-of-its-stream.md), even where the end of the log is unknown.

**Fix.** Each name notes the last value that it had at such a recovery, and snapshots leave out all up to that. They stay in the table, so a key that a subscriber still shows gets its leave.

**Test.** `Recovered.AStreamThatIsStartedAfreshShowsNoValueThatMayHaveBeenReplaced`.

**Cost.** Values that were in fact the last are left out too. A restore, and a recovery from damaged entries, still show what is left, since keeping it is their purpose.

**Found by** an independent check of recorded requests.
