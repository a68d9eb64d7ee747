# Finding all known pieces of a text

**Problem.** A filter such as `headline LIKE '%a%' AND headline LIKE '%b%'` was indexed by one of its pieces, and every filter that shared that piece was
checked: 409 µs an event at 200,000 filters. To test all of a filter's pieces, the index must first know which of tens of thousands are in a text, while
pieces come and go with every change.

| Option | Why, or why not |
|---|---|
| Aho-Corasick, or a compiled matcher | Not built. A change rebuilds the automaton, or much of it |
| A pass over the text for each length in use | The old way. It needs lengths rounded to a few, so most matches must be checked |
| **A Bloom filter of stems, which lead to lengths** | A change is three entries in hash tables. Stems of 1, 2, 3, 4 and 6 bytes make at most five passes |
| Keying each filter by its whole set of pieces | Not built. With a bitmap for each piece, 2,000,000 keyword filters took 7.5 µs an event, so it had little left to gain |

The texts have 16 words and about 145 bytes. Times are µs a text, each the best of seven, in processor time on a very busy machine. A range is of two runs.

| | No known piece | 20,000 pieces of 6 to 10 bytes, 16 found | Of 3 to 12 bytes, 46 found | 1,000,000 pieces |
|---|--:|--:|--:|--:|
| A sieve for each of 64 shards, one place at a time, general hash tables (65da2b0b) | 0.75-0.77 | 1.1-1.8 | 3.5-4.7 | 10.3-10.6 |
| One flat sieve, eight places at a time with AVX2, pieces padded to whole words | 0.29-0.39 | 1.1-1.3 | 2.9-3.1 | 5.8-6.4 |
| **And each stage prefetches for the next** | 0.41 | 0.93 | 3.0 | 4.5 |

**Wrong guess:** that the pass over the bytes was the cost. Once pieces are found, their lookups are, at 30 to 60 ns each, and those are cache misses.

The sieve grows by being repeated and shrinks by being folded, and each shard's words are written again when they are next touched. So the slowest of 20,000
additions usually took about 0.1 ms, and the slowest of a million 3.7 ms.

## One sieve for the dictionary and the tables

A table that is cut by an infix probed its own Bloom filter at every place of a text. That filter has a byte for each slot, so with 860,000 rows each probe
missed the cache, and took 55 ns. Now the infix's hash can be read back from a bucket's key, and the table keeps a small `Sieve` of the distinct infixes.
The dictionary uses the same class. It also copies many texts end to end, so that each stage is one long loop.

These are ns an event in the functions concerned, at 200,000 filters, from one profile each on a busy machine.

| | Before | After |
|---|--:|--:|
| Tables of `industry-shopping` | 3,171 | 636 |
| Of `industry-jobs` | 1,722 | 397 |
| Of `industry-security` | 1,282 | 509 |
| Of `logs` | 94 | 33 |
| The dictionary, on two or three keywords | 1,720 | 1,088 |
| And with the bitmaps that it sets prefetched | | 750 |

**Wrong guess:** that gathers were worth having. One multiplication and a plain load for each place take 2.8 ns, and eight places at a time with AVX2
took 3.0, so the vector code went. The planner now prices both searches by the length of the sampled texts. Neither is charged to a tenant yet.
