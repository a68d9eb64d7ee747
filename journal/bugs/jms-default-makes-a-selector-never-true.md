# A JMS field's default gets a selector refused

**How it showed.** A STOMP selector such as `100 / JMSExpiration > x` is refused as never true, although it can be true.

**Cause.** The gateway writes the default into the text, and the test on `100 / 0` is then judged alone.

**Fix.** None yet.

**Test.** `Selector.ADivisionByJmsExpirationIsStillRefusedBesideAnotherName`, which is expected to fail.

**Found by** an independent test of the clients.

**Cost.** None.

**Since then.** [Fixed](stomp-selector-is-refused-for-a-fields-default.md). The test is now `Selector.AFieldsDefaultNeverGetsASelectorRefusedAsNeverTrue`.
