# `weir tenant revoke` exited 0 though a broker had not heard

**How it showed.** A broker had lost etcd before a tenant was given the right to administer. That tenant revoked another. The
broker answered it `forbidden`, the command said "in force at every broker", and the revoked tenant went on getting events.

**Cause.** The command took any refusal as a confirmation, because a change may take away the caller's own credential or right.

**Fix.** A refusal counts only if the change is to the caller's own tenant, and the same broker accepted the caller just before
the change. Only a newer record explains that. [A later fix](revoking-the-credential-in-use-is-not-confirmed.md) removed this exception, and its cost.

**Test.** `test_a_refusal_does_not_confirm_a_revocation` in `client_commands_test.py`.

**Cost.** A change to the caller's own tenant asks every broker twice, which adds up to 5 s if one does not answer.

**Found by** the independent review of `6f17164`.
