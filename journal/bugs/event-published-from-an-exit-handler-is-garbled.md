# An event that was published from an exit handler was garbled

**Found by** a review of the code against outside sources.

**How it showed.** It was acknowledged, and delivered with a wrong value. A client made there aborted, and one with TLS hung.

**Cause.** `exit()` destroys `thread_local` objects before it runs exit handlers, and the library kept its scratch space and its source of seeds in those. Its
cache of TLS contexts was a static with the same fault.

**Fix.** Scratch space comes from `per_thread()`, which frees it only when the thread ends. The cache is never destroyed. Seeds come from `getentropy`, so no
descriptor of `/dev/urandom` is kept that a daemon might close and use again. The archive now registers no destructor to run at exit.

**Test.** `test_an_exit_handler_may_publish` in `tests/end_to_end/client_rules.py`.

**Cost.** None.
