# Other brokers' options and temporary topics were accepted and ignored

**How it showed.** `x-single-active-consumer` or `Snapshot:true` had no effect, and anybody could read a `/temp-topic/`.

**Cause.** The lists of what is refused lacked them.

**Fix.** They and their like are refused. [A later fix](stomp-ignores-unlisted-options.md) covers the headers that no list has.

**Test.** `Dialects.ASubscribeThatAsksForWhatWeirLacksIsRefused` and `.ADestinationMustBeOneTopic`.

**Cost.** Programs that used `/temp-topic/` must use `/topic/`.

**Found by** an independent test of the clients.
