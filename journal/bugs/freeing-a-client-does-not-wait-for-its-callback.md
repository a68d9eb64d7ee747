# Freeing a client did not wait for its callback

**Found by** an independent test of the clients.

**How it showed.** While a session lived, `weir_client_free` returned during `on_checkpoint`, which then used the freed client.

**Cause.** A Client only dropped its share of the Driver.

**Fix.** The end of its last copy waits for a running callback, and ends `on_checkpoint` and `on_unreachable`.

**Test.** `Api.DestroyingAClientWaitsForItsCallbackAndNoneFollowsThoughASessionLives`.

**Cost.** A program that wants those callbacks must keep its Client.
