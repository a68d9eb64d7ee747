# An unset shell variable made `weir sub` temporary and `weir pub` publish nothing

**How it showed.** `weir sub --session ''` made a temporary session, and so missed what was published between two runs. `weir pub --name= EVENT`
and `weir pub '[]'` published nothing. All exited 0.

**Cause.** [The earlier fix](empty-argument-is-taken-for-none.md) covered numbers and `weir tenant`. Every other option still took an empty string
for its default, `--credential` among them. The argument parser also takes the argument after `--name=` for its value, and unpacks `[]` into nothing.

**Fix.** In every command, an empty value of an option is a usage error, and so are `--option=` and an empty list in brackets.
An empty environment variable still counts as unset.

**Test.** `test_an_empty_value_is_a_usage_error` in `tests/end_to_end/client_commands_test.py`.

**Cost.** A script that passed an empty value on purpose must leave the option out. One of the tests' own helpers did that for a session without a name.

**Found by** an independent tester of the clients.
