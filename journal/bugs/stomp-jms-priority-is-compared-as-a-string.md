# JMSPriority was compared as a string

**How it showed.** `JMSPriority < limit` delivered a message with `priority:4` and `limit:none`.

**Cause.** The header stood in the field's place, and two headers are compared as text unless both are numbers.

**Fix.** Beside another name the gateway writes `(priority + 0)`, and likewise for `JMSExpiration`.

**Test.** `Selector.ANumericJmsFieldIsNeverComparedWithAnotherHeadersText`.

**Cost.** Each such use counts as an arithmetic operator. `JMSPriority NOT IN (x, 'a')`, which is never true, is now refused.

**Found by** an independent test of selectors.
