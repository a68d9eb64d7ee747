# A planned move during a site outage locked sessions out

**How it showed.** A healthy broker was drained while another site was down. Its sessions took no new process until that site was back.

**Cause.** A group's new primary waited until every stream had fenced its predecessor, also after a handover.

**Fix.** The placement of a handover says whether the old primary's own predecessors were fenced. If so, the new one goes on once the old one, as its backup, has saved an entry. The news of the takeover
precedes that entry on their link, and stops its deliveries. `takeover.pml` does not model this case.

**Test.** `test_a_drained_brokers_session_takes_a_new_process_while_another_site_is_down`.

**Cost.** One empty entry for each handover.

**Found by** an independent test of the operator's tools.
