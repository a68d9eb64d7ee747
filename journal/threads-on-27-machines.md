# The redesign on 27 machines

**Status: record.**

## The questions

On one machine the brokers and the load compete for the same processors in every burst. That leaves two questions open.

1. What do copies in two sites add at full load, with round trips of 2, 16 and 18 ms? One machine's p99 is over 25 ms with no distance at all, and varies by more than the 8 ms that are allowed.
2. Does a heavy or skewed load spread onto idle machines? On one machine more relays only add work.

Nine brokers in each site are about the fewest that leave some with no stream or lane, so there are 27, of 4 cores each, and 9 load machines.
