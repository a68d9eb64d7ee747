# `weir session delete` said "deleted" when it had deleted nothing

**How it showed.** Given a mistyped name, or a tenant's session without its `TENANT/`, the command said that the session was
deleted. The real session stayed, and went on holding its events back.

**Cause.** The broker gave the same answer for a missing session as for a deleted one, so that a retry would succeed.

**Fix.** A deletion now looks the session up first. If that finds none, the broker answers `no_such_session`, and the command says
that nothing was deleted. It still exits 0, so that a script may repeat it. `Client::delete_existing_session` gives programs the
same distinction.

**Test.** `test_no_tenant_can_resume_fence_or_delete_the_session_of_another` in `tenant_rights_test.py`.

**Cost.** There is one new error code, which is sent only to clients that quote claims.

**Found by** the independent review of `6f17164`.
