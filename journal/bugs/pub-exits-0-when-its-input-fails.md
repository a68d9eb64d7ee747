# weir pub took an error in its input for the end

**How it showed.** Its input, a TCP connection, was reset. It said nothing and exited 0.

**Cause.** `Terminal::read_input` treated every error as the end of the input.

**Fix.** The error is kept, and a line that it cut short is dropped. `weir pub` and `weir sub --stdin` answer the whole
lines before it, and then end with `io_error` and exit status 1.

**Test.** The class `FailingInput` in `tests/end_to_end/client_commands_test.py`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
