# Narrow bands got past the limit on forms

**How it showed.** Eight forms of filter made 125,000 trees under one key. Adding a tree copied them all, and each event probed
them all.

**Cause.** A narrow band far from zero gets an axis of its own, and each combination of axes had its own layout and trees. Neither
the copying nor the probing was charged.

**Fix.** An index has at most 1,024 layouts with such axes. Later filters use the ordinary axes, on which matching is just as
exact. [Indexing](large-entitlement-is-compiled-for-free.md) and [the walk](filters-that-just-miss-stall-brokers.md) are now
charged too.

**Test.** `Index.NarrowBandsDoNotGiveEachFilterOfAFormATreeOfItsOwn`.

**Cost.** Beyond that limit, narrow bands far from zero are slower to match.

**Found by** the independent review of `6f17164`.
