# `weir plan` accepted an empty credential of the operator

**Found by** an independent test of the operator's tools.

**How it showed.** With `private/operator.credential` emptied or cut short, `weir plan` succeeded. Brokers refuse such a credential, so a cluster founded from that plan would have had no operator.

**Cause.** The file's first word was hashed whatever it was.

**Fix.** The plan is refused unless that word has the form of a credential of the operator. The first fix still accepted another tenant's, as an independent test of it found.

**Test.** `Plan.RefusesAnOperatorsCredentialThatNobodyCouldUse`, which fails without the fix.

**Cost.** None.
