# A snapshot over a slow link started again for ever

**How it showed.** A snapshot of 100 MB took 8 s to send, while another name replaced 50 MB of its values each second. It was never answered.

**Cause.** `LastValues` kept every value that was replaced after a reader's offset, and gave the reader up at 256 MiB.

**Fix.** When a value leaves the history, it is kept only if it was its key's value at an offset that is being read. A reader therefore costs at most one value for each key.

**Test.** `LastValuesTest.SlowReadersKeepOnlyTheValuesAtTheirOffsets`.

**Cost.** A snapshot still starts again if over 256 MiB of different keys' values are replaced while it is read.

**Large tables.** A snapshot still started again once 256 MiB of its values had been replaced. The oldest reader now always keeps its values, and the others while all fit in 256 MiB more than the table's size
(`LastValuesTest.AReaderOutlastsTheReplacementOfAWholeLargeTable`). A slow reader can therefore double a table's memory at its primary.

**Found by** an independent test of keys and replay.
