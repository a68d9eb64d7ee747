# JMSPriority was compared as a string

**How it showed.** `JMSPriority < limit` delivered a message with `priority:4` and `limit:none`.

**Cause.** The header stood in the field's place, and two headers are compared as text unless both are numbers.

**Fix.** Beside another name the gateway writes `(priority + 0)`, and likewise for `JMSExpiration`.

**Test.** `Selector.ANumericJmsFieldIsNeverComparedWithAnotherHeadersText`.

**Cost.** Each such use counts as an arithmetic operator. A test that compares such a field with both a name and a string, as
`JMSPriority IN (x, 'a')` does, is now refused.

**Found by** an independent test of selectors.
