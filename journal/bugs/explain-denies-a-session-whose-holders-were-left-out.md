# `weir explain` denied a session whose holders were left out

**How it showed.** A site was left out of a rebuild of etcd, and `weir explain` said that its intact session did not exist.

**Cause.** It asked whether every broker in service had answered, and not every log.

**Fix.** A name is called absent only once every session group, or every stream, has answered.

**Test.** `test_explain_does_not_deny_its_sessions`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
