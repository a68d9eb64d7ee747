# An argument in square brackets was unpacked

**How it showed.** `weir publisher delete '[tape]'` deleted the publisher `tape`. `weir pub --wrap data '[{"price": 1},{"price": 2}]'` published two events without the wrapping, and exited 0.
Standard input was not affected.

**Cause.** CLI11 2.1 reads a positional argument of the form `[a,b]` as a list, and has no switch against that. An earlier fix had refused only the empty list.

**Fix.** Such an argument is given a NUL at its end before it is parsed, and every option takes that off again. No real argument can hold one.

**Tests.** `test_a_name_in_square_brackets_is_not_taken_for_a_list` and `test_exchanges_messages_are_exploded_wrapped_and_labelled`. Both fail without the fix.

**Cost.** None.

**What was not chosen.** Refusing such arguments is simpler, but a legal name could then never be deleted.

**Found by** trying the options of `weir pub --help` as a new user would.
