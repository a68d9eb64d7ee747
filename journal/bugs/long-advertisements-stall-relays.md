# Long advertisements stalled relays

**How it showed.** After publishers had advertised lists of 30,000 values, relays took seconds over each turn whenever summaries
changed.

**Cause.** Each changed summary entry was compared with each advertised term by reading all of the advertised values.

**Fix.** Two sets are compared by looking the smaller up in the larger. `may_overlap_any` also limits the work for one entry to an
amount in proportion to the entry's size. If that does not settle it, the entry is sent, which is always safe.

**Test.** `Term.LargeRegionsAreSearchedButNeverReadThrough`.

**Cost.** A primary may be sent entries that none of its events can match: ranges or patterns on an attribute for which it
advertises a long list, and any entry once it advertises some hundreds of terms.

**Found by** the independent review of `6f17164`.
