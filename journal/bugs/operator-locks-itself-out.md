# A limit on the operator's connections locked it out

**How it showed.** `weir tenant set operator --max-connections 1` was accepted, and the command to undo it was refused.

**Cause.** The operator's commands need several connections. The broker guarded the operator's credentials and rights, but not this quota.

**Fix.** The broker refuses any limit on the connections of the tenant `operator`.

**Test.** `test_the_operator_cannot_be_given_a_limit_on_connections` in `tests/end_to_end/tenant_rights_test.py`.

**Cost.** Staff whose connections must be limited need a tenant of their own with the right to administer. A limit that was set earlier stays
until it is lifted.

**Found by** an independent tester of the operator's tools.
