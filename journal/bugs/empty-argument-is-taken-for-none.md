# `weir tenant` took an empty argument for a missing one

**How it showed.** With a script's variable unset, `weir tenant revoke acme ''` revoked every credential, `set --entitlement ''` said "in force"
and changed nothing, and `add --entitlement ''` made a tenant that could receive everything. An empty quota was accepted too, and `010` was
read as 8.

**Cause.** The command could not tell an empty string from its default. The argument parser reads an empty number as zero, and a leading zero
as octal.

**Fix.** An empty entitlement or credential id is a usage error. In every command, so is an empty number, and leading zeros are ignored.

**Test.** `test_an_empty_argument_is_not_taken_for_a_missing_one` in `tests/end_to_end/tenant_rights_test.py`.

**Cost.** A script that passed an empty value on purpose must leave the argument out.

**Found by** an independent tester of the operator's tools.
