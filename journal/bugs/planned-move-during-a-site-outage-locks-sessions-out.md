# A planned move during a site outage locks sessions out

**How it showed.** A healthy broker was drained while another site was down. Its sessions took no new process until that site was back.

**Cause.** A group's new primary waits until every stream has fenced its predecessor, also after a handover.

**Fix.** None yet. The old primary would have to prove that it has stopped, and that its own predecessors were fenced.

**Test.** `test_a_drained_brokers_session_takes_a_new_process_while_another_site_is_down` is expected to fail.

**Cost.** None.

**Found by** an independent test of the operator's tools.
