# `weir sub` applied a FILTER argument late, or never

**How it showed.** On a resumed session, a FILTER argument undid the changes that followed it on standard input. With `--count` and a
backlog, it was never applied, and the command exited 0.

**Cause.** The command subscribed, and sent a modify only when that had been refused. And when it stopped at the count, it did not look for
unanswered changes.

**Fix.** The argument is one request, `ensure`. The command exits 1 if it stops with a change unanswered.

**Test.** `test_for_people_a_filter_argument_replaces_the_one_from_last_time` and
`test_fails_if_the_count_is_reached_before_a_filter_is_in_force` in `tests/end_to_end/client_commands_test.py`.

**Cost.** Without `--json`, a named session with a FILTER needs brokers that know `ensure`. To read part of a backlog with `--count`, give
no FILTER.

**Found by** an independent tester of the clients.
