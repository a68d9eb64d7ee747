# A message had neither delivery mode

**How it showed.** With `persistent:no`, a message passed no test of `JMSDeliveryMode`. `priority:high` did the same to
`JMSPriority`.

**Cause.** The default applied only if the header was absent, so a value of another kind made the test unknown.

**Fix.** The default applies unless the header is a boolean or a number, as the field needs.

**Test.** `Selector.AHeaderOfAnotherKindLeavesAJmsFieldItsDefault`.

**Cost.** Such a test becomes three comparisons, and not two. A durable subscription that has one changes its filter once, when it
next resumes.

**Found by** an independent test of the clients.
