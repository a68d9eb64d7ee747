# A slow callback lost a publisher's name

**Found by** an independent test of the clients.

**How it showed.** One handler took three seconds, and the living holder was fenced by its standby. So was a `weir pub` whose output was not read.

**Cause.** Only the thread that makes callbacks answered the stream's probes.

**Fix.** A [second thread](../exact-positions.md#slow-callbacks) sends signs of life and queued requests while a turn lasts over 100 ms. `weir pub` polls its
connections while it waits for its reader.

**Test.** `Api.ABlockedCallbackHoldsUpNeitherSignsOfLifeNorProgressNorAbandoning`, and `Pub.test_answers_probes_while_its_output_is_not_read`.

**Cost.** A threaded client has two threads. A holder whose callback is stuck for ever keeps its name.
