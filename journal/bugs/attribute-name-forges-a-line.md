# An attribute's name could forge a line of `weir sub`

**How it showed.** Without `--json`, an event with a line break in an attribute's name was printed as two lines, and the publisher chose the
second.

**Cause.** Values and payloads were quoted, but names were not.

**Fix.** A name is quoted unless it is printable ASCII without a space, `=` or `"`.

**Test.** `test_for_people_an_attribute_name_cannot_begin_a_line` in `tests/end_to_end/client_commands_test.py`.

**Cost.** Names with other letters are now printed in quotes.

**Found by** an independent tester of the clients, by reading.
