# A STOMP selector was refused for a field's default

**How it showed.** `100 / JMSExpiration > x` got `invalid_filter`, as never true.

**Cause.** The gateway writes the test once for the header and once for its default. The parser refused `100 / 0 > x`.

**Fix.** The client's own text is checked alone. If its translation is then refused, the gateway marks it as translated, and the
parser does not look for tests that are never true in such a text.

**Test.** `Selector.AFieldsDefaultNeverGetsASelectorRefusedAsNeverTrue`.

**Cost.** None.

**Found by** an independent test of selectors.
