# The README's C++ snippet did nothing

**How it showed.** Pasted into `main()`, it exited 0 and published nothing. The first command in `docs/client.md` also
failed after `make`.

**Cause.** The snippet only queued its requests, and destroying a publisher abandons those. `make` did not build the
library that the command installs.

**Fix.** The snippet flushes and closes, and `make` builds the library.

**Test.** The build makes a program of the snippets in the README and `docs/client.md`, and
`tests/end_to_end/snippets_test.py` runs them.

**Cost.** None.

**Found by** the independent review of `6f17164`.
