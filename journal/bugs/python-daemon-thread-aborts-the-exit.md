# A Python process aborted as it exited, if a daemon thread was deleting a session

**How it showed.** The process died of SIGABRT in 115 of 120 runs.

**Cause.** An exiting interpreter ends a daemon thread when it next takes the interpreter's lock, by unwinding its stack. `delete_session`
took the lock back in a destructor, which may not be unwound.

**Fix.** It takes the lock back with a plain call.

**Test.** `check_that_a_daemon_thread_that_is_deleting_lets_the_process_exit` in `tests/end_to_end/python_client/cases.py`.

**Cost.** None.

**Found by** an independent tester of the clients.
