# weir sub gave up closing and exited 0

**How it showed.** With a backlog and a slow reader, it exited 0 two seconds after SIGTERM, and the next run printed the
same events again.

**Cause.** A clean close has to print all that the broker has queued. The time for that was fixed, and running out of it
counted as success.

**Fix.** The two seconds start again with each event or answer, and the five seconds for a blocked output with each
write. If it does give up, it says so on standard error and exits 1, unless the session is temporary or it has printed
no event and awaits no answer.

**Test.** `test_goes_on_closing_while_events_come_and_fails_if_it_gives_up` in
`tests/end_to_end/client_commands_test.py`.

**Cost.** After a signal the command runs for as long as its backlog takes to print. A second signal ends it at once.

**Found by** the independent review of `6f17164`.
