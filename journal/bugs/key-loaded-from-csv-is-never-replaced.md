# A key from a table was never replaced by the same key from JSON

**How it showed.** One name published the row `700,101` and then `{"id": 700, "price": 50}`. The stream kept both, no leave was
sent, and `$delete` left the first.

**Cause.** `write_key` compared untyped text by its text alone, while selectors also see its number.

**Fix.** A key has a stem, which all forms of a value share, and then its forms. An event replaces a value with the same stem if
their forms are equal (`are_same_key`). The table, leaves and conflation use that one rule. [The design](../key-equality.md) has
the options.

**Test.** `Keys.test_a_key_is_the_same_from_a_table_and_from_json`,
`LastValuesTest.UntypedTextIsTheSameKeyAsItsStringAndAsItsNumber`, `.OnlyTheLaterFormOfAKeyIsRestored` and
`ConflationQueue.ConflatesJustTheFormsThatAreOneKey`.

**Cost.** A numeric key takes about ten bytes more, and a new one a further search of the tree. A snapshot by a string reads the
whole table if some key is text that spells a fraction or a number beyond 2^53. The time was not measured.

**Found by** an independent test of keys.
