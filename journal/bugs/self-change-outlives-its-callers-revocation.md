# A revoked administrator's change to its own tenant still took effect

**How it showed.** An administrator's `weir tenant set` for its own tenant was held up by a slow link. Meanwhile the operator revoked that administrator and took its rights away, and both
commands exited 0. The first command then went on, and gave the rights back.

**Cause.** The first fix of [revoking-the-credential-in-use-is-not-confirmed](revoking-the-credential-in-use-is-not-confirmed.md) gave the order with the temporary credential.
After that credential had been made, nothing checked the real caller.

**Fix.** The caller gives the order with its own credential. The temporary one is used only to read the membership and to have the brokers confirm.

**Test.** `test_a_change_to_the_callers_own_tenant_is_refused_if...` in `tests/end_to_end/tenant_rights_test.py`.

**Cost.** If the order's reply is lost, the caller [may not learn its outcome](self-change-is-reported-refused-though-made.md).

**Found by** an independent tester of the fixes.
