# Python and Java altered values

**Found by** a review of the code against outside sources.

**How it showed.** `numpy.bool_` was published as an integer, so `halted = TRUE` missed it. `Decimal('1700000000123456800')` became another number. Java
published `'B'` as 66, and `101.1f` as 101.0999984741211. Neither could read the bytes of a string that is not UTF-8.

**Cause.** Python took whatever has `__index__` for an integer, and a float's shortest spelling for its value. Java widened its arguments.

**Fix.** NumPy's booleans are booleans, and only integral numbers are integers. A large `Decimal` must equal its float. Java has overloads for `char` and
`float`. `Undecodable.raw` and `Event.getBytes` have a string's bytes.

**Test.** `check_that_other_kinds_of_number_arrive_unaltered_or_are_refused` in `tests/end_to_end/python_client/cases.py`, `values` in
`tests/end_to_end/packages/Cases.java`, and `test_values_go_through_unaltered` in `tests/end_to_end/client_rules.py`.

**Cost.** A Java program that passes a `char` or a `float` publishes another value once it is compiled again.
