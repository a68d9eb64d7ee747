# The selector parser, and what a filter is kept as

**Status: partly replaced.** A hand-written parser expands each selector into terms that the index can hold. That stands, but
[filter-costs.md](filter-costs.md#costs-that-were-removed) replaced the limit on expansion, and since
[shapes.md](shapes.md#the-index) a filter keeps a program only for what its terms leave out.

Selectors are parsed 150,000 times a second, and 2M times at load. The budget was about 1 µs.

## PEGTL or by hand

`experiments/pegtl_selector.cpp`, on a two-symbol Tidewater selector, best of 50 rounds on a busy machine:

| | ns |
|---|---|
| PEGTL, recognising only: no numbers converted, nothing built | 132 |
| By hand, to a program | 409 |
| By hand, to a whole `Filter`, terms included | 764 |

The parser was written by hand on the guess that PEGTL would be too slow. **That guess was wrong**: its recogniser is
quick, and with actions it would probably be about level. The hand-written one stays for other reasons. NOT is carried
down as an argument, which in PEGTL needs a stack of states or a second pass; each error says what was expected and
where, without exceptions; and limits on depth and size are plain `if`s.

## Terms first, and a program only when needed

A broker has about 600 bytes for a subscription, so a tree of nodes was out. A selector is multiplied out into at most 32
terms, each a set or an interval on some *dimension*. Prefixes, suffixes, runs inside a string and presence are just
more dimensions, so covering, merging and indexing have two forms to deal with, not one for each operator. When the terms
are exact, as for nearly all simple selectors, they are the whole filter: 154 bytes for the Tidewater shape, allocator
and handle included. Otherwise the program is kept beside them.

- Values in terms are eight-byte keys. Long strings are hashed and huge integers rounded, which only widens a term. The
  cost is that an operator sees `#1f0c...` for a long string in a summary.
- Names are kept as text in each filter. A table of interned names would save about 17 bytes, but clients choose the
  names, so it would need counting and limits.
- Multiplying out has a budget. The worst hostile selector tried (30,000 members, AND 2,000 pairs of alternatives) takes
  11 ms to compile, and a set of 10,000 strings 3.7 ms.
