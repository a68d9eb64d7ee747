# A table was split at its decimal commas

**How it showed.** Under the header `Price, EUR;Symbol`, the row `101,25;AAB` was saved with the price 101. In a table with tabs,
two lone quotes merged three rows.

**Cause.** The most frequent mark was taken for the delimiter, and the comma in a tie. Quotes spanned lines whatever the
delimiter.

**Fix.** A header is refused if two marks tie, or if commas outnumber its semicolons or tabs. With tabs, a quote must close in its
line.

**Test.** `Csv.AHeaderThatLeavesTheDelimiterInDoubtIsRefused` and `.QuotesDoNotMergeRowsThatAreSeparatedByTabs`.

**Cost.** Some tables that were read rightly now need quotes, a `sep=` line or commas.

**Found by** an independent test of the clients.
