# A list of servers with spaces had no fallback

**Found by** an independent test of the clients.

**How it showed.** With `--server "a, b"` a client waited for ever once `a` was down.

**Cause.** The space was taken for part of a host's name.

**Fix.** The address book, which every client shares, trims each address.

**Test.** `Api.SpacesAroundAnAddressMeanNothing`.

**Cost.** None.
