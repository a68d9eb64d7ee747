# A change to the caller's own tenant was reported as refused, though it had been made

**How it showed.** An administrator revoked its own credential, or gave up its right to administer, and the connection broke just before the reply.
The command exited 1 with `unauthenticated` or `forbidden`, as if nothing had changed.

**Cause.** The command sent its order again, to the next server. That refused the caller, which the first copy had locked out. Only `unavailable` and `conflict`
were taken to leave the outcome in doubt.

**Fix.** If a change that may lock its caller out is refused after its dry run has passed, the command says that the outcome is unknown, and that another
administrator should give the order again. It still exits 1, since no broker has confirmed anything.

**Test.** `test_a_caller_that_its_own_change_locks_out_is_not_told_that_it_was_refused` in `tests/end_to_end/tenant_rights_test.py`.

**Cost.** A caller that somebody else revokes during its command is told the same, though its own change was not made.

**Found by** an independent tester of the fixes.
