# A client of 0.1.0 was refused with the code `unknown`

**Found by** a check of the clients' rules.

**How it showed.** It reopened its own `~NAME`, and was refused with the right words and no known code.

**Cause.** The broker said `session_exists`, which is newer than that client.

**Fix.** It says `invalid_name`, as later clients do themselves.

**Test.** `ReleasedClient.test_reopening_a_temporary_name_is_refused_with_a_code_that_it_knows`.

**Cost.** None.
