# A selector within the limits took gigabytes to parse

**How it showed.** One selector of 500 KB, with 265 operands such as `((a = '...') = b) = b` nested 13 deep, took 4 GB at each broker that parsed it. As an
advertisement it stalled a stream's primary until that was failed over.

**Cause.** The limit on the compiled size applied only to the program being written. A condition that is an operand is moved out of it, so each operand had the
whole allowance afresh.

**Fix.** All that is moved out counts against one total for the parse, before it is copied: 64 times the text, and at most 4 MiB. Every door uses this parser. A
stored selector gets 64 MiB, so that what earlier versions accepted at a bearable cost still loads.

**Test.** `Operands.ConditionsShareOneAllowanceEvenIfTheyAreThenDropped`.

**Cost.** A stored selector beyond 64 MiB gives its session `invalid_filter`.

**Found by** an independent test of tenants.
